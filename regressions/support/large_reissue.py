"""A join from a tablet whose many transactions were written off and reissued."""

from support.api import commit_each
from support.case import IS_CONTROL
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards, sync_through
from support.operations import build_draw, build_supply


def join_after_reissue(transaction_count, board_count):
    """Returns the report of the meeting in which a new tablet joins all boards of the author."""
    fleet = Fleet()
    archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
    boards = [author.create_board() for _ in range(board_count)]
    commit_each(author, [build_supply(board, count=10**6) for board in boards])
    complete_meeting(author, archive)
    mate, backup = add_holder(fleet, "mate", archive, boards[1]), archive.create_backup()
    commit_each(author, [build_draw(boards[0], 1)] * transaction_count)
    complete_meeting(author, archive)
    sync_own_boards(mate, archive)
    archive.restore_backup(backup)
    sync_own_boards(mate, archive)
    for row in [] if IS_CONTROL else archive.get_status()["missing"]:
        fleet.run_command("write-off", row["first"], row["last"], "--yes", "--data-dir", archive.directory)
    sync_through(archive, author)
    joiner = fleet.add_node("joiner")
    joiner.change_replica_set(join=boards)
    body = {"address": f"127.0.0.1:{author.listen_port}", "relay": False}
    return joiner.send_request("POST", "/v1/sync", body, timeout_s=300)
