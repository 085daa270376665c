"""Expected: an item's history names as lost the move or delete that did lose (O20).
0.4.0: after an expired delete has beaten a late move, history says that the delete lost to the move.
"""

from support.beaten_delete import BeatenDelete
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import Fleet

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
scenario = BeatenDelete(fleet, archive)
scenario.deleter.sync_with(archive)
set_persistent_clocks(fleet, 600)
scenario.mover.commit_operations({"op": "move", "board": scenario.source, "item": "task", "to": scenario.destination})
set_persistent_clocks(fleet, (1 if IS_CONTROL else 8) * DAY_S)
scenario.run_meetings(3, archive)
is_shown = "task" in archive.read_items(scenario.destination)
changes = archive.send_request("GET", f"/v1/boards/{scenario.source}/item/history?id=task&exact=true")["changes"]
lost_kinds = [lost["op"]["op"] for change in changes for lost in change["lost"]]
print(archive.list_conflicts())
check_condition(
    lost_kinds == ["delete" if is_shown else "move"],
    f"the task {'is on the destination' if is_shown else 'is deleted'}, and history lists {lost_kinds} as lost",
)
