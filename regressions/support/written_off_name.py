"""A tablet learns a board's name from the directory, and joins it after that rename is written off."""

from support.api import get_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_join, sync_through
from support.operations import build_draw, build_supply


def write_off_rename():
    """Returns the archive, a holder, the tablet that has the name only from the directory, and the board."""
    fleet = Fleet()
    archive = fleet.add_node("archive", is_archive=True)
    board = archive.create_board("Division A")
    archive.commit_operations(build_supply(board))
    author = add_holder(fleet, "author", archive, board)
    tablet = add_holder(fleet, "tablet", archive, board)
    backup = archive.create_backup()
    update_board(author, board, name="Division Z")
    author.sync_with(archive)
    author.kill()
    joiner = fleet.add_node("joiner")
    if not IS_CONTROL:
        joiner.sync_with(archive, metered=True)
        assert get_board_info(joiner, board)["name"] == "Division Z"
    tablet.sync_with(archive, relay=False)
    tablet.send_request("POST", "/v1/compact")
    archive.restore_backup(backup)
    tablet.commit_operations(build_draw(board, 1))
    tablet.sync_with(archive, relay=False)
    (missing,) = archive.get_status()["missing"]
    fleet.request_write_off(missing["first"], archive)
    sync_through(archive, tablet)
    return archive, tablet, joiner, board


def check_name_after_join(joins_at_archive):
    archive, tablet, joiner, board = write_off_rename()
    complete_join(joiner, archive if joins_at_archive else tablet, board)
    assert joiner.read_items(board) == archive.read_items(board)
    names = [get_board_info(node, board)["name"] for node in (archive, joiner)]
    check_condition(names == ["Division A"] * 2, f"archive and tablet show the names {names}")
