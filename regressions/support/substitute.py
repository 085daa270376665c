"""Sets up an archive whose log lacks an operation on a task, so that it cannot search that task for lost versions."""

import signal

from support.damage import flip_byte, get_database_path
from support.fleet import Fleet, Node
from support.meetings import complete_join, complete_meeting
from support.operations import build_random_text, build_set


def create_log_gap(fleet: Fleet, archive: Node, board: str, name: str = "note", value: object = "") -> None:
    """Destroys the last copy of an edit of the field `name` of `task` on `board`, which a later one sets to `value`."""
    retired, photo = fleet.add_node("retired"), build_random_text(12_000, seed=1)
    complete_join(retired, archive, board)
    retired.commit_operations(build_set(board, "task", **{name: photo}))
    complete_meeting(retired, archive)
    retired.kill()
    archive.commit_operations(build_set(board, "task", **{name: value}))
    archive.kill(signal.SIGTERM)
    path = get_database_path(archive)
    flip_byte(path, max(path.read_bytes().find(photo[start : start + 32].encode()) for start in (6000, 6100)))
    archive.start().send_request("GET", f"/v1/boards/{board}/item/history?id=task")


def check_task_returned(archive: Node, source: str) -> None:
    """Checks that the write-off of its move has left `task` on `source`, also if the log has a gap."""
    assert "task" in archive.read_items(source), archive.read_snapshot()
