"""Expected: a retried set is undone, although a retried create has left a namesake on another board (A5).
Once: all retries on tasks with one id stayed together.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.meetings import complete_meeting, sync_through
from support.operations import build_create, build_delete, build_set
from support.restored_tablet import RestoredTablet

scenario = RestoredTablet()
fleet, archive, tablet, mate = scenario.fleet, scenario.archive, scenario.tablet, scenario.mate
first, second, third = scenario.boards
item = "other" if IS_CONTROL else "task"


def send_requests():
    tablet.commit_operations(build_create(second, item), request_id="create")
    tablet.commit_operations(build_set(first, "task", status="started"), request_id="set")


backup = tablet.create_backup()
send_requests()
sync_through(archive, tablet, mate)
mate.commit_operations(build_delete(second, item))
mate.commit_operations(build_set(first, "task", status="done"))
complete_meeting(mate, archive)
set_persistent_clocks(fleet, 600)
tablet.restore_backup(backup)
send_requests()
outcome = scenario.read_outcome()
check_condition(outcome[0] == {"task": {"status": "done"}}, f"the boards have {outcome}, expected the status 'done'")
