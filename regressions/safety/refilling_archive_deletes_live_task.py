"""Expected: a task whose move beat a concurrent delete 17 days ago survives the refill of an emptied archive (G12, G5,
B1, I8).
0.4.0: the archive gets the old delete before the old move, and expires it. The task vanishes from every device.
"""

from support.beaten_delete import BeatenDelete
from support.case import IS_CONTROL
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import Fleet

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
empty_backup = archive.create_backup()
scenario = BeatenDelete(fleet, archive)
scenario.move_and_edit_task()
# The archive loses its disk, and meets the two tablets two minutes apart.
if not IS_CONTROL:
    archive.restore_backup(empty_backup)
scenario.deleter.sync_with(archive)
print("missing after the first meeting:", archive.get_status()["missing"])
set_persistent_clocks(fleet, 17 * DAY_S + 120)
scenario.run_meetings(4, archive)
scenario.check_task_exists(archive)
