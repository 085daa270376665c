"""Expected: a board that was last synced 5 hours ago is that old, or of unknown age (G9, O21).
The binary: after the tablet's clock falls back by more than the board's age, `ridgesync status` says "just now".
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_supply

HOUR_S = 3600
fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
board = archive.create_board()
complete_meeting(tablet, archive, join=[board])
archive.send_request("PUT", "/v1/clock", {"offset_s": 5 * HOUR_S})
archive.commit_operations(build_supply(board))
tablet.send_request("PUT", "/v1/clock", {"offset_s": 5 * HOUR_S - (0 if IS_CONTROL else 365 * 24 * HOUR_S)})
lines = [line.strip() for line in run_cli(tablet, "status").stdout.splitlines() if "an archive had" in line]
check_condition(not any("just now" in line for line in lines), f"the board is 5 hours old, but the status says {lines}")
