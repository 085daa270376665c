"""Expected: a commit on an archive waits for one short unit of background work (S3, B6). Without the fix: after a long
upload and idle time, it first copies all that the log mirror lacks, on the writer's thread. The case counts the bytes
that the archive writes during one small commit. In the control an earlier commit has made the copy.
"""

import time
from pathlib import Path

from support.case import IS_CONTROL, check_condition
from support.damage import measure_log_mirror
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_draw, build_random_text, build_set, build_supply
from support.testbed import wait_until


def count_written_bytes(node):
    return int(Path(f"/proc/{node.process.pid}/io").read_text().split()[3])


fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_supply(board))
tablet = add_holder(fleet, "tablet", archive, board)
archive.send_request("POST", "/v1/compact")
for index in range(1_200):
    tablet.commit_operations(build_set(board, "hose", note=build_random_text(250_000, index)))
complete_meeting(tablet, archive)
archive.send_request("POST", "/v1/compact")
wait_until(lambda: measure_log_mirror(archive) >= 250_000_000, timeout_s=60, interval_s=0.2)
if IS_CONTROL:
    archive.commit_operations(build_draw(board, 1))
start_bytes, start_s = count_written_bytes(archive), time.monotonic()
archive.commit_operations(build_draw(board, 1))
written_mb, duration_s = (count_written_bytes(archive) - start_bytes) >> 20, time.monotonic() - start_s
fleet.close()
check_condition(written_mb < 64, f"one small commit writes {written_mb} MiB, and takes {duration_s:.2f} s")
