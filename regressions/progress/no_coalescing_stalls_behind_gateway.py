"""Expected: a tablet with --no-coalescing catches up at a gateway that meets the archive every hour (R3, B2). Without
the fix: it ignores the gateway's `Stale` until its boards are four days old. Each meeting is complete, and brings
nothing.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, depot, gateway = fleet.add_node("archive", is_archive=True), fleet.add_node("depot"), fleet.add_node("gateway")
tablet = fleet.add_node("tablet", *([] if IS_CONTROL else ["--no-coalescing"]))
board = depot.create_board()
depot.commit_operations(build_supply(board, count=100))
complete_meeting(depot, archive)
complete_join(tablet, archive, board)
depot.commit_operations(build_draw(board, 1))
complete_meeting(depot, archive)
archive.send_request("POST", "/v1/compact", {})
for hour_count in range(1, 25):
    set_clocks(fleet, hour_count * 3_600)
    depot.commit_operations(build_draw(board, 1))
    complete_meeting(depot, archive)
    complete_meeting(gateway, archive, metered=True)
    report = complete_meeting(tablet, gateway)
count = read_count(tablet, board)
check_condition(
    count == 75,
    f"after 24 complete meetings, count={count}, expected 75; needs_snapshots={report['needs_snapshots']}",
)
