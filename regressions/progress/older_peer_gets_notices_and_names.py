"""Expected: many notices, a long directory and a refill pass between 0.4.0 and this release (R26).
0.4.0: passes.
"""

import contextlib

from support.api import find_board_info, read_count
from support.case import check_condition
from support.fleet import ApiError, Fleet
from support.meetings import complete_meeting
from support.operations import build_draw, build_supply
from support.upgrades import use_binary_under_test, use_release_0_4

NOTICE_COUNT, RUN_COUNT = 20, 300

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
use_release_0_4()
gateway = fleet.add_node("gateway")
use_binary_under_test()
empty_backup, board = archive.create_backup(), tablet.create_board()
tablet.commit_operations(build_supply(board))


def run_round_trips():
    for _ in range(3):
        complete_meeting(tablet, gateway, metered=True)
        complete_meeting(gateway, archive, metered=True)


for index in range(RUN_COUNT):
    tablet.kill()
    last_board = tablet.start().create_board(f"board {index}")
tablet.commit_operations(build_draw(board, 3))
courier = fleet.add_node("courier")
for peer in (tablet, archive):
    complete_meeting(courier, peer)
for index in range(NOTICE_COUNT):
    lost = fleet.add_node(f"lost-{index}")
    lost.kill()
    fleet.run_command("revoke", lost.name, "--yes", "--data-dir", archive.directory)
run_round_trips()
check_condition(find_board_info(gateway, last_board)["name"], "the gateway lacks the last name")

archive.restore_backup(empty_backup)
run_round_trips()
check_condition(read_count(archive, board) == 37, f"the refilled archive shows {read_count(archive, board)}")
lost.start()
for node in (archive, gateway, tablet):
    with contextlib.suppress(ApiError):
        check_condition(not lost.sync_with(node)["complete"], f"{node.name} lacks the last revocation")
