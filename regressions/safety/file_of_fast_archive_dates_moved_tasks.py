"""Expected: of two concurrent edits from right clocks the later wins, if no wrong clock has written their task.

The archive's clock is a day ahead while it writes one other item and exports a file. In the faulty release the importer
then dated every moved task a day ahead, and overwrote an edit that was an hour later. The control uses a meeting.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, board = archive.create_board("source"), archive.create_board("board")
archive.commit_operations(build_create(source, "task", {"status": "new"}))
archive.commit_operations(build_move(source, "task", board))
early, late = (add_holder(fleet, name, archive, board) for name in ("early", "late"))
# Like a tablet that has caught up by satellite, it lacks the entries of other boards.
early.send_request("POST", "/v1/compact")

archive.send_request("PUT", "/v1/clock", {"offset_s": 86_400})
archive.commit_operations(build_create(board, "other"))
complete_meeting(late, archive)
if IS_CONTROL:
    complete_meeting(early, archive, relay=False)
else:
    path = fleet.directory + "/hq.bundle"
    run_cli(archive, "bundle", "export", path, "--all-boards").check_returncode()
    run_cli(early, "bundle", "import", path).check_returncode()
assert "other" in early.read_items(board)

early.commit_operations(build_set(board, "task", status="earlier"))
for node in (archive, early, late):
    node.send_request("PUT", "/v1/clock", {"offset_s": 3_600})
late.commit_operations(build_set(board, "task", status="later"))
sync_through(archive, early, late)
statuses = [node.read_items(board)["task"]["fields"]["status"] for node in (archive, early, late)]
check_condition(set(statuses) == {"later"}, f"the devices show the statuses {statuses}, expected 'later'")
