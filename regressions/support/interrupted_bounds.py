"""A clock that is a day ahead writes more tasks than the bounds of an interrupted meeting list."""

from support.clocks import DAY_S
from support.meetings import complete_meeting, sync_in_window
from support.operations import build_create, build_random_text

NOTE_COUNT, NOTE_LENGTH, TASK_COUNT = 40, 10_000, 3_000
TASKS = [f"task-{index}" for index in range(TASK_COUNT)]


def set_fast_clock(node):
    node.send_request("PUT", "/v1/clock", {"offset_s": DAY_S})


def append_notes(node, board):
    """Commits the entries within which `receive_tasks` interrupts its meeting."""
    for index in range(NOTE_COUNT):
        node.commit_operations(build_create(board, f"note-{index}", {"text": build_random_text(NOTE_LENGTH, index)}))


def receive_tasks(tablet, archive, board, is_interrupted):
    """Makes `tablet` show all that precedes the notes, and with `is_interrupted` only some of those."""
    if not is_interrupted:
        complete_meeting(tablet, archive, metered=True)
        return
    sync_in_window(tablet, archive, NOTE_COUNT * NOTE_LENGTH // 4)
    note_count = sum(item.startswith("note-") for item in tablet.read_items(board))
    assert 0 < note_count < NOTE_COUNT, note_count
