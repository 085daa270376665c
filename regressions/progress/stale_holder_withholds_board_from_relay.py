"""Expected: a stale tablet joins the board of an equally stale holder through a relay (R8, R10, B2).
0.4.0 and 0.5.0: for four days after it has heard of an archive, a stale holder gives relays no snapshots.
"""

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_draw, build_supply

ROUND_TRIP_COUNT = 6

fleet = Fleet()
archive, depot = fleet.add_node("archive", is_archive=True), fleet.add_node("depot")
boards = {name: depot.create_board(name) for name in ("holder", "joiner", "relay")}
depot.commit_operations(*map(build_supply, boards.values()))
complete_meeting(depot, archive)
holder, joiner, relay = (add_holder(fleet, name, archive, board) for name, board in boards.items())
depot.commit_operations(*(build_draw(board, 1) for board in boards.values()))
for node in (depot, relay):
    complete_meeting(node, archive)
if not IS_CONTROL:
    relay.send_request("POST", "/v1/compact")  # Stands in for the retention period.
joiner.change_replica_set(join=[boards["holder"]])
for peer in (holder, joiner) * ROUND_TRIP_COUNT:
    complete_meeting(relay, peer)
count = find_count(joiner, boards["holder"], "hose")
check_condition(count in (39, 40), f"after {ROUND_TRIP_COUNT} round trips the joiner reads {count}, expected 39 or 40")
