"""Expected: a restored tablet gets its own later transactions back, so the later loss of one disk blocks nobody (O3,
G11, G12, B1).
0.4.0: through a gateway they return only trimmed. When the archive loses its disk weeks later, no whole copy is left.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import Fleet
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
first_gateway, gateway = fleet.add_node("first-gateway"), fleet.add_node("gateway")
empty_backup = archive.create_backup()
board = tablet.create_board()


def run_day(day_count, relay):
    set_persistent_clocks(fleet, day_count * DAY_S)
    for _ in range(3):
        tablet.sync_with(relay)
        relay.sync_with(archive, metered=True)


tablet.commit_operations(build_supply(board))
run_day(0, first_gateway)
backup = tablet.create_backup()
draw_id = tablet.commit_operations(build_draw(board, 3))
run_day(0, first_gateway)
# The tablet is restored, and its crew works from another camp for three weeks.
if not IS_CONTROL:
    tablet.restore_backup(backup)
for day_count in (1, 2, 10, 21):
    run_day(day_count, gateway)
assert read_count(tablet, board) == 37 and tablet.get_transaction_state(draw_id) == "archived"

archive.restore_backup(empty_backup)
tablet.commit_operations(build_draw(board, 1))
for day_count in (21, 22, 24):
    run_day(day_count, gateway)
    run_day(day_count, first_gateway)
tablet.sync_with(archive)
counts, status = [read_count(node, board) for node in (tablet, archive)], archive.get_status()
check_condition(
    counts == [36, 36],
    f"tablet and archive show {counts}, expected 36; missing {status['missing']}, "
    f"{status['held_back_count']} held back",
)
