"""Expected: restoring one of two archives from an old backup removes no task from the other devices (O3, G5, B1, I8).
0.4.0: at its start the archive expires a delete of the backup, which a move has since beaten. The task vanishes
everywhere.
"""

from support.beaten_delete import BeatenDelete
from support.case import IS_CONTROL
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import Fleet

fleet = Fleet()
east, west = fleet.add_node("east", is_archive=True), fleet.add_node("west", is_archive=True)
scenario = BeatenDelete(fleet, east)
scenario.deleter.sync_with(east)
west.sync_with(east)
backup = east.create_backup()
scenario.move_and_edit_task(second_archive=west)
if not IS_CONTROL:
    east.restore_backup(backup)
set_persistent_clocks(fleet, 17 * DAY_S + 120)
for _ in range(2):
    west.sync_with(east)
scenario.run_meetings(3, east, west)
scenario.check_task_exists(east, west)
