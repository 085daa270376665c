"""Expected: a tablet keeps a closed board exactly if its join has `keep_closed`, under any clocks (I29).
Its first copy comes from a gateway that has not heard of the closing.
"""

from support.api import update_board
from support.closed_joins import check_keep_closed
from support.meetings import complete_join, sync_through
from support.operations import build_supply


def prepare_join(fleet):
    archive = fleet.add_node("archive", is_archive=True)
    gateway, holder, joiner = (fleet.add_node(name) for name in ("gateway", "holder", "joiner"))
    board = archive.create_board()
    archive.commit_operations(build_supply(board))
    complete_join(holder, archive, board)
    sync_through(gateway, archive, holder)
    update_board(archive, board, closed=True)
    return archive, joiner, board, gateway


check_keep_closed(prepare_join)
