"""Expected: a slow tablet does not change the class of a fast link, so it downloads and relays all history (R12, R13).
An undone fix: disk syncs of 300 ms in consecutive short meetings add up to an uplink measurement.
"""

import contextlib
import os
import signal
from pathlib import Path
from unittest import mock

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.faults import build_library
from support.fleet import Fleet, Proxy
from support.meetings import add_holder, complete_meeting
from support.operations import build_draw, build_large_task, build_supply

SYNC_DELAY_MS = "0" if IS_CONTROL else "300"

fleet = Fleet()
archive, depot = fleet.add_node("archive", is_archive=True), fleet.add_node("depot")
relay_board, crew_board = depot.create_board("relay"), depot.create_board("crew")
depot.commit_operations(build_supply(relay_board), build_supply(crew_board))
complete_meeting(depot, archive)
relay, tablet = add_holder(fleet, "relay", archive, relay_board), add_holder(fleet, "tablet", archive, crew_board)


def download_history(meeting_index):
    """Adds about 13 kB of history, and returns the relay's bytes on a link with 50 ms and no rate limit."""
    depot.commit_operations(build_large_task(relay_board, str(meeting_index), 2000))
    for index in range(10):
        depot.commit_operations(build_large_task(crew_board, f"{meeting_index}-{index}", 1300))
    complete_meeting(depot, archive)
    with contextlib.closing(Proxy(archive, round_trip_s=0.05)) as proxy:
        return complete_meeting(relay, proxy)["bytes_received"]


relay.kill(signal.SIGTERM)
library = build_library(Path(__file__).parents[1] / "support/slow_sync.c")
with mock.patch.dict(os.environ, LD_PRELOAD=library, SYNC_DELAY_MS=SYNC_DELAY_MS):
    relay.start()
print("with the delay:", [download_history(index) for index in range(8)])
relay.kill(signal.SIGTERM)
relay.start()
depot.commit_operations(build_draw(crew_board, 5))
print("without it:", [download_history(index) for index in range(8, 20)])
complete_meeting(relay, tablet)
count = read_count(tablet, crew_board)
check_condition(count == 35, f"after a meeting with the relay the tablet reads {count}, expected 35")
