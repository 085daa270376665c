"""Expected: an edit reaches a crew mate that stores its board and meets its author again and again (B2, R3).
0.4.0: after the author's state transfer the mate needs snapshots of all its boards, and nobody has one of a board that
the mate has just created. It gets no edit on the shared board until an archive is reachable.
"""

from concurrent.futures import ThreadPoolExecutor

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S
from support.fleet import Fleet

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
dispatcher, leader, mate = (fleet.add_node(name) for name in ("dispatcher", "leader", "mate"))
board = dispatcher.create_board("division")
dispatcher.commit_operations({"op": "create", "board": board, "item": "hose", "counters": {"count": 10_000}})
dispatcher.sync_with(archive)
for tablet in (leader, mate):
    tablet.change_replica_set(join=[board])
    tablet.sync_with(archive, metered=True)
leader.sync_with(mate)

draw = {"op": "add", "board": board, "item": "hose", "counter": "count", "delta": -1}
with ThreadPoolExecutor(8) as executor:
    list(executor.map(lambda _: dispatcher.commit_operations(draw), range(4_200)))
dispatcher.sync_with(archive)
assert leader.sync_with(archive, metered=True)["complete"]

# The archive is out of reach from here on.
if not IS_CONTROL:
    mate.create_board("notes")
leader.commit_operations({"op": "create", "board": board, "item": "evacuate", "fields": {"title": "Leave the ridge"}})
for day_count in range(12):
    for tablet in (leader, mate):
        tablet.send_request("PUT", "/v1/clock", {"offset_s": day_count * DAY_S + 3600})
    assert mate.sync_with(leader)["complete"] and leader.sync_with(mate)["complete"]
items, expected, status = mate.read_items(board), leader.read_items(board), mate.get_status()
fleet.close()
check_condition(
    items == expected,
    f"after 24 complete meetings in 12 days the mate shows {items} and the leader {expected}; "
    f"held_back_count={status['held_back_count']}, needs_snapshots={status['needs_snapshots']}",
)
