"""Expected: a tablet that joins a board a day after it was closed keeps it (I29). All clocks are right.
Once: a meeting with a gateway that has an outdated, open copy confirms the join, so the tablet leaves the board later.
"""

from support.api import find_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import complete_join, sync_through
from support.operations import build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
gateway, holder, joiner = (fleet.add_node(name) for name in ("gateway", "holder", "joiner"))
board = archive.create_board()
archive.commit_operations(build_supply(board))
complete_join(holder, archive, board)
sync_through(gateway, archive, holder)
update_board(archive, board, closed=True)
set_clocks_and_wait(fleet, DAY_S)
# The holder and the gateway have the same outdated copy.
complete_join(joiner, holder if IS_CONTROL else gateway, board)
sync_through(archive, joiner)
state = find_board_info(joiner, board)["state"]
check_condition(state == "active", f"the board that was joined a day after its closing is {state}")
