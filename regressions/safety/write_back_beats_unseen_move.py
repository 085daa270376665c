"""Expected: a repeated request writes nothing, so a move and an edit that its device has not seen stay (A5, B3).
Once: the write-back of a retried `delete` beats a move that arrives after it. The task returns to its earlier board,
with the edit from the transaction of that move.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_delete, build_move, build_set
from support.restored_tablet import RestoredTablet, discard_request_ids

scenario = RestoredTablet()
fleet, archive, tablet, mate = scenario.fleet, scenario.archive, scenario.tablet, scenario.mate
first, second, _ = scenario.boards
backup = tablet.create_backup()
tablet.commit_operations(build_delete(first, "task"), request_id="remove")
complete_meeting(tablet, archive)
# An uplink carries archived transactions trimmed.
complete_meeting(mate, archive, metered=True)
mate.commit_operations(build_create(first, "task", {"status": "open"}))
mover = add_holder(fleet, "mover", mate, *scenario.boards)
mover.commit_operations(build_set(first, "task", status="started"), build_move(first, "task", second))
set_persistent_clocks(fleet, 600)
discard_request_ids(mate)
tablet.restore_backup(backup)
sync_through(mate, tablet)
if IS_CONTROL:
    sync_through(archive, tablet)
tablet.commit_operations(build_delete(first, "task"), request_id="remove")
sync_through(archive, tablet)
assert tablet.read_items(first)["task"]["fields"] == {"status": "open"}
sync_through(archive, mover)
outcome, expected = scenario.read_outcome(), [{}, {"task": {"status": "started"}}, {}]
check_condition(outcome == expected, f"the boards have {outcome}, expected {expected}")
