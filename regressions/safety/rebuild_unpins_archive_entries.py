"""Expected: weeks after a tablet has rebuilt its store with every entry intact, the loss of the archive's disk loses
and blocks nothing (G10, G11, G12, S12).
0.4.0: the rebuild salvages the archive's transaction but not `pinned_dots`, so the tablet evicts the only second copy.
"""

import signal
from pathlib import Path

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
empty_backup, board = archive.create_backup(), tablet.create_board()


def run_days(*day_counts):
    for day_count in day_counts:
        set_clocks(fleet, day_count * DAY_S)
        for _ in range(3):
            tablet.sync_with(archive)


tablet.commit_operations(build_supply(board))
run_days(0)
draw_id = archive.commit_operations(build_draw(board, 3))
run_days(0)
tablet.kill(signal.SIGTERM)
if not IS_CONTROL:
    # Changes one byte of the saved state's key. Every log entry stays readable.
    path = Path(tablet.directory, "store", "store.db")
    path.write_bytes(path.read_bytes().replace(b"\0state ", b"\0State "))
assert tablet.start().get_status()["totals"]["damage_count"] == (0 if IS_CONTROL else 1)
run_days(1, 2, 10, 21)
assert find_active_count(tablet, board) == 37 and archive.get_transaction_state(draw_id) == "archived"

archive.restore_backup(empty_backup)
tablet.commit_operations(build_draw(board, 1))
run_days(21, 22, 24)
counts = [find_active_count(node, board) for node in (tablet, archive)]
check_condition(
    counts == [36, 36],
    f"tablet and archive show {counts}, expected 36; missing {archive.get_status()['missing']}",
)
