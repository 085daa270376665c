"""Sets up an archive that writes substitutes for written-off values.

With a whole log it excludes them as lost versions instead, and writes only tombstones with the lowest stamp.
"""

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


def locate_task(archive: Node, source: str, destination: str, has_log_gap: bool) -> str:
    """Returns the board of `task` after the write-off. Only with substitutes does it stay on `destination`."""
    board = destination if has_log_gap else source
    assert "task" in archive.read_items(board), f"has_log_gap is {has_log_gap}: {archive.read_snapshot()}"
    return board
