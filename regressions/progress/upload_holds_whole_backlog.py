"""Expected: a tablet's memory does not depend on the length of its upload (S6). A faulty build holds all entries of at
most 24 KiB until it has sent them. In the control no archive gets the backlog.
"""

import re
from pathlib import Path

from support.api import commit_each, read_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_draw, build_set, build_supply


def read_peak_mib(node):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1]) >> 10


fleet = Fleet()
tablet, peer = fleet.add_node("tablet"), fleet.add_node("peer", is_archive=not IS_CONTROL)
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
commit_each(tablet, [build_set(board, "hose", note=f"{index:022000}") for index in range(8_000)])
tablet.commit_operations(build_draw(board, 1))
initial_mib = read_peak_mib(tablet)
complete_meeting(tablet, peer, local=True)
growth_mib = read_peak_mib(tablet) - initial_mib
assert IS_CONTROL or read_count(peer, board) == 39
fleet.close()
print(f"growth_mib: {growth_mib}")
check_condition(growth_mib < 120, f"an upload of 168 MiB has added {growth_mib} MiB to the tablet's peak memory")
