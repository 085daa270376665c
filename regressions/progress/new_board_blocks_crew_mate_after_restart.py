"""Expected: a tablet gets a crew mate's edits on their common board, also if it has created a board and restarted (B2,
B12, R3). Without the fix: after a restart the board may have been shared, so the crew mate has to carry it.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet

fleet = Fleet()
archive, writer = fleet.add_node("archive", is_archive=True), fleet.add_node("writer")
alice, bob = fleet.add_node("alice"), fleet.add_node("bob")
common, *others = (writer.create_board() for _ in range(300))


def create_item(node, board, item_id):
    node.commit_operations({"op": "create", "board": board, "item": item_id, "fields": {}})


create_item(writer, common, "first")
writer.sync_with(archive)
for tablet in (alice, bob):
    tablet.sync_with(archive, join=[common], metered=True)
for board in [*others, common]:
    create_item(writer, board, "second")
writer.sync_with(archive)
alice.sync_with(archive, metered=True)

bob.create_board("Notes")
if not IS_CONTROL:
    bob.kill()
    bob.start()
create_item(alice, common, "evacuate")
for index in range(16):
    for tablet in (alice, bob):
        tablet.send_request("PUT", "/v1/clock", {"offset_s": index * 12 * 3600})
    assert (alice.sync_with(bob) if index % 2 else bob.sync_with(alice))["complete"]
status, shown_ids = bob.get_status(), sorted(bob.read_items(common))
check_condition(
    "evacuate" in shown_ids,
    f"after 16 complete meetings in 8 days bob shows only {shown_ids}: "
    f"needs_snapshots={status['needs_snapshots']}, held_back_count={status['held_back_count']}",
)
