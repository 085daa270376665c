"""Expected: a tablet gets a crew mate's edits in complete meetings with it, if both store the same boards. An earlier
meeting with a tablet of another crew changes nothing about that (B2, G13).
0.4.0: the tablet keeps the visitor's snapshot of their one common board, and refuses the crew mate's slightly older
one. It shows no edit of the crew mate until it meets an archive.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet

fleet = Fleet()
archive, writer = fleet.add_node("archive", is_archive=True), fleet.add_node("writer")
alice, bob, visitor = (fleet.add_node(name) for name in ("alice", "bob", "visitor"))
boards = [writer.create_board() for _ in range(2)]


def create_items(node, item_id):
    node.commit_operations(*({"op": "create", "board": board, "item": item_id, "fields": {}} for board in boards))


create_items(writer, "first")
writer.sync_with(archive)
for tablet, own_boards in [(alice, boards), (bob, boards), (visitor, boards[:1])]:
    tablet.sync_with(archive, join=own_boards)
create_items(writer, "expired")
writer.sync_with(archive)
# The compaction replaces the wait for the next periodic expiry.
set_clocks(fleet, 8 * DAY_S)
archive.send_request("POST", "/v1/compact")

alice.sync_with(archive, metered=True)
create_items(writer, "later")
writer.sync_with(archive)
visitor.sync_with(archive, metered=True)
for _ in range(0 if IS_CONTROL else 2):
    assert bob.sync_with(visitor)["complete"]

create_items(alice, "evacuate")
for index in range(16):
    set_clocks(fleet, 8 * DAY_S + index * 12 * 3600)
    assert (alice.sync_with(bob) if index % 2 else bob.sync_with(alice))["complete"]
status = bob.get_status()
check_condition(
    "evacuate" in bob.read_items(boards[0]),
    "after 16 complete meetings in 8 days bob lacks alice's edit: "
    f"needs_snapshots={status['needs_snapshots']}, held_back_count={status['held_back_count']}",
)
