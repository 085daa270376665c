"""Expected: on an uplink a tablet downloads no archived history of other boards ahead of its neighbors' boards, so it
carries a neighbor's edit in short windows (R13, R2, R16, B2). An earlier fix: an upgraded archive assigns 64 of its old
entries, of any size, to the tablet in every session. The tablet asks for them on an urgent stream, so they fill every
window, and the neighbor gets nothing.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_in_window
from support.operations import build_create, build_large_task
from support.upgrades import upgrade_nodes, use_release_0_4

WINDOW_BYTES, WINDOW_COUNT = 200_000, 20

if not IS_CONTROL:
    use_release_0_4()
fleet = Fleet()
archive, office = fleet.add_node("archive", is_archive=True), fleet.add_node("office")
# Headquarters imports the season's tasks in 30 transactions.
for board_index in range(30):
    imported = archive.create_board(f"imported-{board_index}")
    archive.commit_operations(*(build_large_task(imported, f"task-{index}", 1_000) for index in range(400)))
board = office.create_board("crew")
for _ in range(2):
    complete_meeting(office, archive)
tablet, neighbor = fleet.add_node("tablet"), fleet.add_node("neighbor")
tablet.create_board("own")
complete_meeting(neighbor, archive, join=[board], relay=False)
complete_meeting(tablet, neighbor)
complete_meeting(tablet, archive, metered=True)

upgrade_nodes(archive, office, tablet, neighbor)
office.commit_operations(build_create(board, "evacuate"))
complete_meeting(office, archive, relay=False)
received_bytes = 0
for _ in range(WINDOW_COUNT):
    received_bytes += sync_in_window(tablet, archive, WINDOW_BYTES)["bytes_received"]
    complete_meeting(tablet, neighbor)
items = neighbor.read_items(board)
fleet.close()
summary = f"in {WINDOW_COUNT} windows the tablet received {received_bytes} B, and the neighbor shows {sorted(items)}"
print(summary)
check_condition("evacuate" in items, summary)
