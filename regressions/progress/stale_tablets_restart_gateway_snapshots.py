"""Expected: a gateway serves stale tablets, and a snapshot that spans several windows continues (R19, R4, G13, B2).
0.4.0: if three stale tablets meet the gateway between the windows, it downloads snapshots in every window without end,
and two of the tablets never catch up.
"""

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_in_window
from support.operations import build_create, build_delete, build_draw, build_large_task, build_supply

WINDOW_BYTES, WINDOW_COUNT = 100_000, 30

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
gateway, office = fleet.add_node("gateway"), fleet.add_node("office")
boards = [office.create_board(f"crew-{index}") for index in range(3)]
for board in boards:
    tasks = [build_large_task(board, f"task-{board}-{index}", 1_000) for index in range(200)]
    office.commit_operations(build_supply(board), build_create(board, "x"), *tasks)
complete_meeting(office, archive)
tablets = [add_holder(fleet, f"tablet-{index}", archive, board) for index, board in enumerate(boards)]

# The compaction stands for a retention period in which the tablets are offline.
for board in boards:
    office.commit_operations(build_draw(board, 1), build_delete(board, "x"))
complete_meeting(office, archive)
archive.send_request("POST", "/v1/compact", {})
complete_meeting(gateway, archive, metered=True)
for tablet in tablets * 2:
    tablet.sync_with(gateway)

received_bytes = 0
for window_index in range(WINDOW_COUNT):
    received_bytes += sync_in_window(gateway, archive, WINDOW_BYTES)["bytes_received"]
    # In the control the tablets stay away until the gateway has all snapshots.
    if not IS_CONTROL or window_index >= 10:
        for tablet in tablets:
            tablet.sync_with(gateway)
counts = [find_active_count(tablet, board) for tablet, board in zip(tablets, boards, strict=True)]
fleet.close()
summary = f"in {WINDOW_COUNT} windows the gateway received {received_bytes} B; the tablets show {counts}, expected 39"
print(summary)
check_condition(counts == [39] * 3, summary)
