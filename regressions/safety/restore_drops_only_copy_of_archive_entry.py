"""Expected: weeks after a gateway was restored and has caught up, the loss of the archive's disk loses and blocks
nothing (G11, G12, B1).
0.4.0: the gateway kept the only lasting copy of the archive's own transactions, and no device takes that over after its
restore.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import Fleet
from support.operations import build_draw, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
gateway = fleet.add_node("gateway")
tablet = fleet.add_node("tablet")
empty_backup = archive.create_backup()
board = tablet.create_board()


def run_day(day_count):
    set_persistent_clocks(fleet, day_count * DAY_S)
    for _ in range(3):
        tablet.sync_with(gateway)
        gateway.sync_with(archive)


tablet.commit_operations(build_supply(board))
run_day(0)
backup = gateway.create_backup()
draw_id = archive.commit_operations(build_draw(board, 3))
run_day(0)
if not IS_CONTROL:
    gateway.restore_backup(backup)
for day_count in (1, 2, 10, 21):
    run_day(day_count)
assert read_count(tablet, board) == 37 and archive.get_transaction_state(draw_id) == "archived"

archive.restore_backup(empty_backup)
tablet.commit_operations(build_draw(board, 1))
for day_count in (21, 22, 24):
    run_day(day_count)
counts, status = [read_count(node, board) for node in (tablet, archive)], archive.get_status()
check_condition(
    counts == [36, 36],
    f"tablet and archive show {counts}, expected 36; missing {status['missing']}, "
    f"{status['held_back_count']} held back",
)
