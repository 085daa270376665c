"""Edits that alternate between a tablet with a slow clock and one with a right clock."""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_set

YEAR_S = 365 * DAY_S
SLOW_OFFSET_S = -DAY_S if IS_CONTROL else -5 * YEAR_S
DELAY_S = 600


def check_later_edit_wins(elapsed_s):
    """The right clocks have the offset `elapsed_s`."""
    fleet = Fleet()
    archive = fleet.add_node("archive", is_archive=True)
    board = archive.create_board()
    archive.commit_operations(build_create(board, "task", {"status": "open"}))
    slow, early, late = (add_holder(fleet, name, archive, board) for name in ("slow", "early", "late"))

    set_clocks_and_wait(fleet, elapsed_s)
    slow.send_request("PUT", "/v1/clock", {"offset_s": elapsed_s + SLOW_OFFSET_S})
    for _ in range(5):
        for node in (slow, early):
            node.commit_operations(build_set(board, "task", status=node.name))
            complete_meeting(slow, early)

    set_clocks_and_wait(fleet, elapsed_s + DELAY_S)
    late.commit_operations(build_set(board, "task", status="late"))
    sync_through(archive, slow, early, late)
    status = late.read_items(board)["task"]["fields"]["status"]
    check_condition(status == "late", f"the edit {status!r} beats a concurrent edit that was made {DELAY_S} s later")
