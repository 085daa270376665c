"""Expected: a tablet that joins a board a day after it was closed keeps it (I29). All clocks are right.
Open: a second archive that has not heard of the closing confirms the join, so the tablet leaves the board later.
"""

from support.api import find_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_join, sync_through
from support.operations import build_supply

fleet = Fleet()
first, second = (fleet.add_node(name, is_archive=True) for name in ("first", "second"))
board = first.create_board()
first.commit_operations(build_supply(board))
holder, joiner = add_holder(fleet, "holder", first, board), fleet.add_node("joiner")
sync_through(first, second)
update_board(first, board, closed=True)
set_clocks_and_wait(fleet, DAY_S)
# The holder and the second archive have the same outdated copy.
complete_join(joiner, holder if IS_CONTROL else second, board)
sync_through(first, joiner)
state = find_board_info(joiner, board)["state"]
check_condition(state == "active", f"the board that was joined a day after its closing is {state}")
