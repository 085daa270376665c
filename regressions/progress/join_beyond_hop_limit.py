"""Expected: a join completes along any chain of relays (B2, B11).
0.4.0: the 17th relay refuses the request.
"""

import itertools

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_create

RELAY_COUNT = 16 if IS_CONTROL else 17

fleet = Fleet()
archive, holder, joiner = fleet.add_node("archive", is_archive=True), fleet.add_node("holder"), fleet.add_node("joiner")
board = holder.create_board()
holder.commit_operations(build_create(board, "task"))
complete_meeting(holder, archive)
joiner.change_replica_set(join=[board])
chain = [joiner, *(fleet.add_node(f"relay-{index}") for index in range(RELAY_COUNT)), archive]
pairs = list(itertools.pairwise(chain))
for node, peer in (pairs + pairs[::-1]) * 3:
    complete_meeting(node, peer, metered=peer is archive)
check_condition(not joiner.get_status()["joining_board_count"], "the join is open after 3 round trips")
