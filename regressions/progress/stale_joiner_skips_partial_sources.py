"""Expected: a stale joiner gets the archive's bundle, although many holders of only the joined board are nearer (B2).
Before the fix: each holder answered with that board alone, and only 16 were excluded. The control has two holders.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_draw, build_large_task, build_supply

HOLDER_COUNT, ROUND_TRIP_COUNT = 2 if IS_CONTROL else 17, 50

fleet = Fleet()
archive, depot = fleet.add_node("archive", is_archive=True), fleet.add_node("depot")
board, cache = depot.create_board("board"), depot.create_board("cache")
depot.commit_operations(build_supply(board), build_supply(cache))
complete_meeting(depot, archive)
tablet = add_holder(fleet, "tablet", archive, board)
gateway, courier = (fleet.add_node(name, "--relay-budget", "60kB") for name in ("gateway", "courier"))
depot.commit_operations(*(build_large_task(board, f"map-{part}", 6_000) for part in range(15)))
depot.commit_operations(build_create(board, "order"), build_draw(cache, 1))
complete_meeting(depot, archive)
holders = [fleet.add_node(f"holder-{index}", "--relay-budget", "60kB") for index in range(HOLDER_COUNT)]
for holder in holders:
    complete_meeting(holder, archive, join=[cache], metered=True)
tablet.change_replica_set(join=[cache])

for round_index in range(ROUND_TRIP_COUNT):
    offset_s = (round_index + 1) * DAY_S // 2
    set_clocks_and_wait(fleet, offset_s)
    for node, peer in [(gateway, archive), (courier, gateway)]:
        complete_meeting(node, peer, metered=peer is archive)
        # Its maintenance evicts what exceeds the relay budget.
        node.send_request("PUT", "/v1/clock", {"offset_s": offset_s + 100})
        time.sleep(0.1)
    for peer in [tablet, *holders, gateway]:
        complete_meeting(courier, peer)
    if is_shown := "order" in tablet.read_items(board):
        break
import_count = tablet.get_status()["totals"]["path_counts"]["fallback_imported"]
print("round trips:", round_index + 1, "imported bundles:", import_count)
check_condition(is_shown, f"the tablet lacks the edit after {ROUND_TRIP_COUNT} round trips and {import_count} bundles")
