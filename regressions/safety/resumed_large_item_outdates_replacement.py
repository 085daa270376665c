"""Expected: one complete meeting with an archive gives a tablet both tasks of 0.3.0 with one id (I15).
Without the fix: the archive resumes a large item at the cut of an interrupted meeting, which lacks the tablet's repair.
"""

from support.case import IS_CONTROL
from support.meetings import complete_meeting, sync_in_window
from support.operations import build_large_task, build_move, build_set
from support.provisional import ProvisionalCamp

camp = ProvisionalCamp(tablet_count=2)
mover, editor = camp.tablets
camp.archive.commit_operations(build_large_task(camp.target, "photo", 200_000))
camp.carry_to_archive_and_back()
complete_meeting(editor, camp.relay)
if not IS_CONTROL:
    assert not sync_in_window(editor, camp.archive, 60_000)["complete"]
mover.commit_operations(build_move(camp.target, "1", camp.other))
editor.commit_operations(build_set(camp.target, "1", status="done"))
complete_meeting(editor, mover)
complete_meeting(editor, camp.archive)
camp.check_tablets([editor])
