"""Writes off one transaction on a board that the case does not otherwise use."""

from support.meetings import add_holder
from support.operations import build_draw, build_supply


def prepare_write_off(fleet, archive):
    """Loses a draw through a restore of `archive`, and returns its transaction id."""
    board = archive.create_board("unrelated")
    archive.commit_operations(build_supply(board))
    author, witness = (add_holder(fleet, name, archive, board) for name in ("author", "witness"))
    backup = archive.create_backup()
    author.commit_operations(build_draw(board, 1))
    author.sync_with(archive)
    author.kill()
    witness.sync_with(archive, relay=False)
    witness.send_request("POST", "/v1/compact")
    archive.restore_backup(backup)
    witness.commit_operations(build_draw(board, 1))
    witness.sync_with(archive, relay=False)
    (missing,) = archive.get_status()["missing"]
    return missing["first"]
