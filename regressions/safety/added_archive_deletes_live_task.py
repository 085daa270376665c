"""Expected: adding a second archive to a healthy fleet removes no task (G5, B1, I8).
0.4.0: the new archive meets a tablet first, and expires a delete that a move beat 17 days ago. The task vanishes
everywhere.
"""

from support.beaten_delete import BeatenDelete
from support.case import IS_CONTROL
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import Fleet

fleet = Fleet()
east = fleet.add_node("east", is_archive=True)
scenario = BeatenDelete(fleet, east)
scenario.move_and_edit_task()
west = fleet.add_node("west", "--clock-offset-s", str(17 * DAY_S), is_archive=True)
if IS_CONTROL:
    west.sync_with(east)
scenario.deleter.sync_with(west)
set_persistent_clocks(fleet, 17 * DAY_S + 120)
for _ in range(2):
    west.sync_with(east)
scenario.run_meetings(3, east, west)
scenario.check_task_exists(east, west)
