"""Expected: after damage in `links/`, an uplink that has carried its quota still downloads no relay data (R15, O24).
0.4.0: the day's counts start at 0 again.
"""

import shutil
import signal
import time
from pathlib import Path

from support.case import IS_CONTROL, check_condition
from support.damage import flip_byte
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_large_task

DAY_S, MAX_DURATION_S = 86_400, 120

# The quota starts again at midnight UTC.
while time.time() % DAY_S > DAY_S - MAX_DURATION_S:
    time.sleep(1)
fleet = Fleet()
archive, dispatcher = fleet.add_node("archive", is_archive=True), fleet.add_node("dispatcher")
courier = fleet.add_node("courier", "--courier", "--uplink-quota", "50000")
courier.commit_operations(build_large_task(courier.create_board("own"), "photo", 200_000))
complete_meeting(courier, archive, metered=True)
board, directory = dispatcher.create_board("other"), Path(courier.directory, "links")
for damage in ("flipped byte", "removed directory"):
    courier.kill(signal.SIGTERM)
    if not IS_CONTROL and damage == "flipped byte":
        flip_byte(max(directory.iterdir()), 0)
    elif not IS_CONTROL:
        shutil.rmtree(directory)
    dispatcher.commit_operations(build_large_task(board, damage, 200_000))
    complete_meeting(dispatcher, archive)
    byte_count = complete_meeting(courier.start(), archive, metered=True)["bytes_received"]
    check_condition(byte_count < 50_000, f"after a {damage}, the courier receives {byte_count} bytes above its quota")
