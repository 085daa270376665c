"""Expected: adding an archive changes no item, also 20 days after a write-off whose transaction returned (B1, G5, O10).
0.4.0: the new archive gets the notice before the reissue, takes the task's older fields for lost, and removes them
everywhere.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import Fleet

fleet = Fleet()
east = fleet.add_node("east", is_archive=True)
mover, editor, witness = (fleet.add_node(name) for name in ("mover", "editor", "witness"))
source, destination = editor.create_board("source"), mover.create_board("destination")
witness.create_board("other")
editor.commit_operations({"op": "create", "board": source, "item": "task", "fields": {"title": "Evacuate"}})
editor.sync_with(east)
mover.change_replica_set(join=[source])
mover.sync_with(east)
backup = east.create_backup()
editor.commit_operations({"op": "set", "board": source, "item": "task", "fields": {"note": "Two dogs"}})
late_id = mover.commit_operations({"op": "move", "board": source, "item": "task", "to": destination})
for tablet in (mover, witness, editor, editor):
    tablet.sync_with(east, metered=True)
east.restore_backup(backup)
witness.sync_with(east, metered=True)
fleet.request_write_off(late_id, east)
for day_count in (0, 1, 9, 20):
    set_persistent_clocks(fleet, day_count * DAY_S)
    for tablet in (mover, editor) * 3:
        tablet.sync_with(east)
expected = {"title": "Evacuate", "note": "Two dogs"}
assert east.read_items(destination)["task"]["fields"] == expected

west = fleet.add_node("west", "--clock-offset-s", str(20 * DAY_S), is_archive=True)
if IS_CONTROL:
    west.sync_with(east)
for node, peer in [(editor, west)] * 2 + [(west, east), (mover, east)] * 2:
    node.sync_with(peer)
results = {node.name: node.read_items(destination).get("task", {}).get("fields") for node in (east, west, mover)}
check_condition(
    all(shown == expected for shown in results.values()),
    f"the task's fields are {results}, expected {expected}",
)
