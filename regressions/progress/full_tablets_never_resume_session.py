"""Expected: two connected tablets exchange their saved edits once their full disks have space again (B2, S17, S19). An
earlier fix: after a failed ingest each side only serves, and waits for the `Synced` that the other never sends. The
live session stays open and discards all that it receives, also after space is freed.
"""

import signal
import time

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_draw, build_large_task, build_supply
from support.volumes import Volume

TASK_COUNT, TIMEOUT_S = 50, 30

fleet = Fleet()
volumes = [Volume(fleet, name, size_mib=160) for name in ("first", "second")]
tablets = first, second = [volume.node for volume in volumes]
board = first.create_board()
first.commit_operations(build_supply(board, count=0))
second.sync_with(first, join=[board])
for volume, tablet in zip(volumes, tablets, strict=True):
    tablet.commit_operations(build_large_task(board, tablet.name, 100))
    for _ in range(TASK_COUNT):
        tablet.commit_operations(build_draw(board, 1), build_large_task(board, tablet.name, 200_000) | {"op": "set"})
    tablet.kill(signal.SIGTERM)
    tablet.start()
    if not (IS_CONTROL and tablet is second):
        volume.fill_space(free_bytes=1 << 20)
first.send_request("PATCH", "/v1/peers", {"add": [{"address": f"127.0.0.1:{second.listen_port}"}]})
time.sleep(5)
print("is_full:", [tablet.get_status()["disk"]["is_full"] for tablet in tablets])
assert read_count(first, board) > -2 * TASK_COUNT, "the download has fit"
for volume in volumes[: 1 if IS_CONTROL else 2]:
    volume.free_space()
for tablet in tablets:
    tablet.commit_operations(build_draw(board, 1))
expected, deadline = [-2 * (TASK_COUNT + 1)] * 2, time.monotonic() + TIMEOUT_S
while (counts := [read_count(tablet, board) for tablet in tablets]) != expected and time.monotonic() < deadline:
    time.sleep(0.5)
check_condition(counts == expected, f"{TIMEOUT_S} s after space was freed the counts are {counts}, expected {expected}")
