"""Expected: a tablet keeps a closed board exactly if its join has `keep_closed`, under any clocks (I29).
Its first copy comes from a second archive that has not heard of the closing.
"""

from support.api import update_board
from support.closed_joins import check_keep_closed
from support.meetings import sync_through
from support.operations import build_supply


def prepare_join(fleet):
    first, second = (fleet.add_node(name, is_archive=True) for name in ("first", "second"))
    board = first.create_board()
    first.commit_operations(build_supply(board))
    sync_through(first, second)
    update_board(first, board, closed=True)
    return first, fleet.add_node("joiner"), board, second


check_keep_closed(prepare_join)
