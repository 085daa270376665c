"""Expected: the store's memory does not depend on the size of the log (S6). A faulty build reads a tablet's
whole backlog to select its upload, or to trim its mirror. In the control no archive gets the backlog.
"""

import re
from pathlib import Path

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_random_text, build_set, build_supply

fleet = Fleet()
tablet, peer = fleet.add_node("tablet"), fleet.add_node("peer", is_archive=not IS_CONTROL)
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
for index in range(1_200):
    tablet.commit_operations(build_set(board, "hose", note=build_random_text(250_000, index)))
complete_meeting(tablet, peer)
tablet.send_request("POST", "/v1/compact")
peak_mb = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{tablet.process.pid}/status").read_text())[1]) >> 10
fleet.close()
check_condition(peak_mb < 200, f"after 300 MB of edits the tablet's peak memory is {peak_mb} MiB")
