"""Expected: a join without `keep_closed` keeps a board that was closed before it, and leaves one that was closed after
it, also if the first copy is an open one from a holder, a gateway or a second archive (I29).
0.6.0: the tablet leaves the board in both orders. The control closes it only after the join.
"""

import itertools

from support.api import get_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_supply

# The source of the first copy, and the seconds from the closing to the join. At 0 they can share a second.
JOINS = [("holder", 0), *itertools.product(("holder", "gateway", "second"), (600, -600))]

for source_name, delay_s in [join for join in JOINS if join[1] < 0 or not IS_CONTROL]:
    fleet = Fleet()
    archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
    board = archive.create_board()
    archive.commit_operations(build_supply(board))
    source = holder = add_holder(fleet, "holder", archive, board)
    if source_name != "holder":
        source = fleet.add_node(source_name, is_archive=source_name == "second")
        sync_through(source, archive, holder)
    set_clocks(fleet, 600)
    if delay_s >= 0:
        update_board(archive, board, closed=True)
        set_clocks(fleet, 600 + delay_s)
    tablet.change_replica_set(join=[board])
    sync_through(source, tablet, round_count=1)
    info = get_board_info(tablet, board)
    assert (info["state"], info["closed"]) == ("active", False), info
    if delay_s < 0:
        set_clocks(fleet, 600 - delay_s)
        update_board(archive, board, closed=True)
    tablet.kill()
    tablet.start()
    sync_through(archive, tablet)
    info, expected = get_board_info(tablet, board), "active" if delay_s >= 0 else "absent"
    fleet.close()
    check_condition(
        (info["state"], info["closed"]) == (expected, True),
        f"after a join from the {source_name} {delay_s} s after the closing, the tablet lists {info}",
    )
