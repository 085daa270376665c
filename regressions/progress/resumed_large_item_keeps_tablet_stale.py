"""Expected: one complete meeting with an archive gives a stale tablet its snapshots.
Without the fix: each response resumes a large item at the cut of an interrupted meeting, whose later history is gone.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_in_window
from support.operations import build_create, build_large_task

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_create(board, "first"))
tablet, witness = (add_holder(fleet, name, archive, board) for name in ("tablet", "witness"))


def commit_and_compact(operation):
    archive.commit_operations(operation)
    complete_meeting(witness, archive)
    archive.send_request("POST", "/v1/compact")


commit_and_compact(build_large_task(board, "photo", 200_000))
if not IS_CONTROL:
    assert not sync_in_window(tablet, archive, 60_000)["complete"]
commit_and_compact(build_create(board, "second"))
report = complete_meeting(tablet, archive)
items = sorted(tablet.read_items(board))
check_condition(
    items == ["first", "photo", "second"] and not report["needs_snapshots"], f"the tablet shows {items} after {report}"
)
