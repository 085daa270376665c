"""Expected: on a nearly full disk a write fails only if it does not fit; 1,000 draws take about 200 kB (S16, B6).
0.4.0: the write-ahead log takes all free space and then the reserve, so no checkpoint can grow the database, and writes
fail for good.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.damage import get_database_path, get_log_path
from support.fleet import ApiError, Fleet
from support.operations import build_draw, build_supply
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=32)
tablet, board = volume.node, volume.node.create_board()
tablet.commit_operations(build_supply(board, count=1000))
volume.fill_space(free_bytes=1 << 20)
failure_count = 0
for index in range(1000):
    if IS_CONTROL and index % 25 == 0:  # A clean stop empties the write-ahead log.
        tablet.kill(signal.SIGTERM)
        tablet.start()
    try:
        tablet.commit_operations(build_draw(board, 1))
    except ApiError as error:
        assert error.code == "storage_full", error
        failure_count += 1
lengths = [path.stat().st_size for path in (get_database_path(tablet), get_log_path(tablet))]
check_condition(not failure_count, f"{failure_count} of 1000 draws failed; database and log have {lengths} bytes")
