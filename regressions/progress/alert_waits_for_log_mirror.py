"""Expected: a restored archive accepts an alert while a commit waits for the copy of its log (S3, B6). Without the fix:
that commit copies all 100 MB in one unit. Each sync takes 200 ms. The control has no commit.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import support.faults
from support.alerts import send_alert
from support.case import IS_CONTROL, check_condition
from support.damage import measure_log_mirror, remove_log_mirror
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_draw, build_random_text, build_set, build_supply
from support.testbed import wait_until

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_supply(board))
tablet = add_holder(fleet, "tablet", archive, board)
for index in range(400):
    tablet.commit_operations(build_set(board, "hose", note=build_random_text(250_000, index)))
complete_meeting(tablet, archive)
archive.kill(signal.SIGTERM)
remove_log_mirror(archive)
library = support.faults.build_library(Path(support.faults.__file__).with_name("slow_sync.c"))
with mock.patch.dict(os.environ, LD_PRELOAD=library, SYNC_DELAY_MS="200"):
    archive.start()
with ThreadPoolExecutor() as executor:
    commit = executor.submit(lambda: IS_CONTROL or archive.commit_operations(build_draw(board, 1)))
    assert wait_until(lambda: measure_log_mirror(archive) >= 12_000_000, timeout_s=60, interval_s=0.05) is not None
    send_alert(archive, [board], "fire")
    alert_bytes = measure_log_mirror(archive)
    commit.result()
commit_bytes = measure_log_mirror(archive)
fleet.close()
check_condition(
    IS_CONTROL or alert_bytes < 100_000_000 <= commit_bytes,
    f"the alert has returned after {alert_bytes} copied bytes, and the commit after {commit_bytes}",
)
