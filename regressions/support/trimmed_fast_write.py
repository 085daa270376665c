"""A tablet that has the transaction of a fast clock only trimmed, and edits another task, which has moved."""

from support.case import check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_release_0_4


def check_later_edit_wins(is_from_release_0_4: bool, meets_upgraded_archive: bool) -> None:
    """Checks that a concurrent edit of an hour later beats that of the tablet."""
    if is_from_release_0_4:
        use_release_0_4()
    fleet = Fleet()
    archive = fleet.add_node("archive", is_archive=True)
    source, board = (archive.create_board(name) for name in ("source", "board"))
    archive.commit_operations(build_create(source, "task"))
    archive.commit_operations(build_move(source, "task", board))
    fast, early, late = (add_holder(fleet, name, archive, board) for name in ("fast", "early", "late"))
    fast.send_request("PUT", "/v1/clock", {"offset_s": DAY_S})
    fast.commit_operations(build_create(board, "other"))
    complete_meeting(fast, archive)
    complete_meeting(early, archive, metered=True)
    upgrade_nodes(archive, fast, early, late)
    if meets_upgraded_archive:
        complete_meeting(early, archive, metered=True)
    early.commit_operations(build_set(board, "task", title="earlier"))
    set_clocks(fleet, 3_600)
    late.commit_operations(build_set(board, "task", title="later"))
    sync_through(archive, early, late)
    title = early.read_items(board)["task"]["fields"]["title"]
    check_condition(title == "later", f"the title is {title!r}, expected 'later'")
