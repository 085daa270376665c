"""Expected: retries from a slow clock do not overwrite the edit that followed a first commit (A5, G7).
0.5.0: a first commit is marked as the retry, which blocks the write-back of the whole task.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.meetings import complete_meeting
from support.operations import build_create, build_set
from support.restored_tablet import RestoredTablet

scenario = RestoredTablet()
fleet, archive, tablet, mate = scenario.fleet, scenario.archive, scenario.tablet, scenario.mate
first, second, third = scenario.boards
backup = tablet.create_backup()
requests = {"start": build_set(first, "task", status="started"), "assign": build_set(first, "task", crew="B")}
tablet.commit_operations(requests["start"], request_id="start")
complete_meeting(tablet, archive)
set_persistent_clocks(fleet, 600)
archive.commit_operations(build_set(first, "task", status="done"))
set_persistent_clocks(fleet, 6000)
archive.commit_operations(build_set(first, "task", crew="A"))
complete_meeting(tablet, archive)
tablet.commit_operations(requests["assign"], request_id="assign")
complete_meeting(tablet, archive)
set_persistent_clocks(fleet, 7200)
mate.commit_operations(build_create(second, "unrelated"))
tablet.restore_backup(backup)
tablet.send_request("PUT", "/v1/clock", {"offset_s": 7200 if IS_CONTROL else 3600})
complete_meeting(tablet, mate)
for request_id, operation in requests.items():
    tablet.commit_operations(operation, request_id=request_id)
fields = scenario.read_outcome()[0]["task"]
check_condition(fields == {"status": "done", "crew": "B"}, f"the task has {fields}, expected done and B")
