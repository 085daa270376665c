"""Expected: a stale tablet catches up once it has met a source of each of its boards, here a courier and two holders
(G13, B2). Without the fix: while any board has no snapshot, the tablet does not ask the courier for the history after
the one that it brings.
"""

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, depot = fleet.add_node("archive", is_archive=True), fleet.add_node("depot")
boards = board_w, board_x, board_y, board_z = [depot.create_board(name) for name in "WXYZ"]
depot.commit_operations(*map(build_supply, boards))


def draw_from_boards():
    for board in boards:
        depot.commit_operations(build_draw(board, 1))
    complete_meeting(depot, archive)


complete_meeting(depot, archive)
tablet = add_holder(fleet, "tablet", archive, board_w, board_x, board_y)
draw_from_boards()
archive.send_request("POST", "/v1/compact")  # Stands in for the retention period.
courier = add_holder(fleet, "courier", archive, board_z)
courier.send_request("POST", "/v1/compact")
complete_meeting(tablet, courier)

# The courier gets a snapshot of X, and later the history after it.
holder_x = add_holder(fleet, "holder-x", archive, board_x)
complete_meeting(courier, holder_x)
draw_from_boards()
holder_w, holder_y = add_holder(fleet, "holder-w", archive, board_w), add_holder(fleet, "holder-y", archive, board_y)
sync_own_boards(holder_x, archive)
complete_meeting(courier, holder_x)
for holder in (holder_w, holder_y):
    holder.send_request("POST", "/v1/compact")

for peer in (holder_y, holder_w, courier) if IS_CONTROL else (holder_y, courier, holder_w):
    sync_own_boards(tablet, peer)
for peer in (holder_y, holder_w) * 2:
    sync_own_boards(tablet, peer)
counts = [find_count(tablet, board, "hose") for board in (board_w, board_x, board_y)]
check_condition(counts == [38] * 3, f"the tablet reads {counts}, expected 38 on each board")
