"""Expected: after the holder of an archive's entry is revoked, weeks of complete meetings give the entry a second copy,
so the loss of the archive's disk blocks nobody (G10, G11, G12). An earlier fix: the archive records the first tablet
whose inventory arrives as the holder, before that has stored anything. If that meeting is cut and the tablet then syncs
through a gateway, no device ever keeps the entry.
"""

import contextlib
import threading

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import ApiError, Fleet, Proxy
from support.meetings import complete_meeting
from support.operations import build_draw, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
tablet, holder, gateway, visitor = (fleet.add_node(name) for name in ("tablet", "holder", "gateway", "visitor"))
empty_backup, board = archive.create_backup(), tablet.create_board()
visitor.create_board("visitor")


def run_days(*day_counts):
    for day_count in day_counts:
        set_persistent_clocks(fleet, day_count * DAY_S)
        for _ in range(3):
            gateway.sync_with(archive, metered=True)
            tablet.sync_with(gateway)
            visitor.sync_with(gateway)


tablet.commit_operations(build_supply(board))
complete_meeting(tablet, archive)
draw_id = archive.commit_operations(build_draw(board, 3))
complete_meeting(holder, archive)
complete_meeting(holder, archive)
assert archive.get_transaction_state(draw_id) == "archived"
holder.kill()
fleet.run_command("revoke", "holder", "--yes", "--data-dir", archive.directory)

if not IS_CONTROL:
    # The link fails after the handshake and the visitor's first flight.
    with contextlib.closing(Proxy(archive, round_trip_s=2.0)) as proxy, contextlib.suppress(ApiError):
        threading.Timer(3.6, proxy.close).start()
        print(visitor.sync_with(proxy, metered=True))
run_days(0, 1, 2, 10, 21)
assert find_active_count(tablet, board) == 37

archive.restore_backup(empty_backup)
tablet.commit_operations(build_draw(board, 1))
run_days(21, 22, 24)
counts, missing = [find_active_count(node, board) for node in (tablet, archive)], archive.get_status()["missing"]
fleet.close()
check_condition(counts == [36, 36], f"tablet and archive show {counts}, expected 36; missing {missing}")
