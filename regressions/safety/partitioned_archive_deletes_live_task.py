"""Expected: a task whose move has beaten a delete at one archive keeps all its fields, also if the other archive is cut
off for 10 days with only the delete (B1, G5, I8, I9).
0.4.0: that archive expires the delete, and the task disappears from every device when the link returns. No disk fails,
the archive meets a tablet daily and lists nothing as missing, so no check of its own state can prevent the expiry.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet

fleet = Fleet()
east, west = fleet.add_node("east", is_archive=True), fleet.add_node("west", is_archive=True)
deleter, mover = fleet.add_node("deleter"), fleet.add_node("mover")
source, destination = deleter.create_board("source"), mover.create_board("destination")
task = {"board": source, "item": "task"}
deleter.commit_operations({"op": "create", **task, "fields": {"title": "Evacuate"}})
mover.sync_with(deleter, join=[source])
# The move does not carry this value, since its author has not seen it.
deleter.commit_operations({"op": "set", **task, "fields": {"note": "Two dogs"}})
deleter.commit_operations({"op": "delete", **task})
for node in (deleter, west):
    node.sync_with(east)
set_clocks(fleet, 600)
mover.commit_operations({"op": "move", **task, "to": destination})
for day_count in range(11):
    set_clocks(fleet, 600 + day_count * DAY_S)
    for node, archive in [(mover, west), (deleter, east)] * 2 + [(west, east)] * IS_CONTROL:
        node.sync_with(archive)
    assert east.get_status()["missing_count"] == 0
expected = {"title": "Evacuate", "note": "Two dogs"}
assert mover.read_items(destination)["task"]["fields"] == expected

for node, archive in [(west, east), (mover, west)] * 4:
    node.sync_with(archive)
results = {node.name: node.read_items(destination).get("task", {}).get("fields") for node in (east, west, mover)}
check_condition(
    all(fields == expected for fields in results.values()),
    f"the task's fields are {results}, expected {expected}",
)
