"""Expected: a join completes through one round trip over two relays, with any clock (R10, G7).
An earlier fix: after a fast clock is corrected, a new request has a lower version than the closed earlier one. A tablet
that knows the closed request ignores the new one, and replaces it on the relay that brought it.
"""

from support.api import find_board_info
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting
from support.operations import build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
holder, relay = fleet.add_node("holder"), fleet.add_node("relay")
joiner = fleet.add_node("joiner", "--clock-offset-s", str(0 if IS_CONTROL else 30 * DAY_S))
first, second = holder.create_board("first"), holder.create_board("second")
holder.commit_operations(build_supply(first), build_supply(second))
complete_meeting(holder, archive)
mate = fleet.add_node("mate")
joiner.change_replica_set(join=[first])
complete_meeting(joiner, mate)
complete_join(joiner, holder, first)
complete_meeting(joiner, holder)
complete_meeting(joiner, mate)
set_clocks_and_wait(fleet, 60)

joiner.change_replica_set(join=[second])
states = []
for _ in range(3):
    for node, peer in ((joiner, relay), (relay, mate), (mate, holder), (mate, relay), (relay, joiner)):
        complete_meeting(node, peer)
    states.append(find_board_info(joiner, second)["state"])
fleet.close()
check_condition(states[0] == "active", f"after each round trip of the relay the board is {states}")
