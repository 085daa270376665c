"""Expected: a restored tablet regains its own entries through a gateway of 0.4.0, so an archive refills (G11, G12,
R26).
0.4.0: the tablet never gets them back whole, and the archive that has lost its disk lacks its draw.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_draw, build_supply
from support.upgrades import use_binary_under_test, use_release_0_4

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
if not IS_CONTROL:
    use_release_0_4()
gateway = fleet.add_node("gateway")
use_binary_under_test()
empty_backup, board = archive.create_backup(), tablet.create_board()
tablet.commit_operations(build_supply(board))


def run_round_trips():
    for _ in range(3):
        complete_meeting(tablet, gateway, metered=True)
        complete_meeting(gateway, archive, metered=True)


backup = tablet.create_backup()
tablet.commit_operations(build_draw(board, 3))
courier = fleet.add_node("courier")
for peer in (tablet, archive):
    complete_meeting(courier, peer)
tablet.restore_backup(backup)
run_round_trips()

archive.restore_backup(empty_backup)
run_round_trips()
check_condition(read_count(archive, board) == 37, f"the refilled archive shows {read_count(archive, board)}")
