"""Expected: two days after a tablet was restored, the loss of the only archive's disk loses nothing (G11, G12). Before:
only the tablet held a copy of the archive's own draw. It syncs only through a gateway, so the archive counted on it for
14 days.
"""

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, tablet, gateway = (
    fleet.add_node("archive", is_archive=True),
    fleet.add_node("tablet"),
    fleet.add_node("gateway"),
)
empty_backup, board = archive.create_backup(), tablet.create_board()


def run_days(*day_counts):
    for day_count in day_counts:
        set_persistent_clocks(fleet, day_count * DAY_S)
        for _ in range(3):
            gateway.sync_with(archive, metered=True)
            tablet.sync_with(gateway)


tablet.commit_operations(build_supply(board))
complete_meeting(tablet, archive)
backup = tablet.create_backup()
draw_id = archive.commit_operations(build_draw(board, 3))
for _ in range(2):
    complete_meeting(tablet, archive)
assert archive.get_transaction_state(draw_id) == "archived"
if not IS_CONTROL:
    tablet.restore_backup(backup)
run_days(0, 1, 2)
assert find_active_count(tablet, board) == 37

archive.restore_backup(empty_backup)
tablet.commit_operations(build_draw(board, 1))
run_days(2, 3, 5)
counts, missing = [find_active_count(node, board) for node in (tablet, archive)], archive.get_status()["missing"]
fleet.close()
check_condition(counts == [36, 36], f"tablet and archive show {counts}, expected 36; missing {missing}")
