"""Expected: a tablet shows all or none of a written-off transaction on its active boards (B3, B11, R8).
0.4.0: a tablet that still shows it on one board activates a joined board without it, and so shows one of its two draws.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_draw, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
author, tablet, holder = (fleet.add_node(name) for name in ("author", "tablet", "holder"))
first, second = author.create_board("first"), author.create_board("second")
author.commit_operations(build_supply(first), build_supply(second))
author.sync_with(archive)
for node, board in ((tablet, first), (holder, second)):
    node.change_replica_set(join=[board])
    node.sync_with(archive)
backup = archive.create_backup()
lost_id = author.commit_operations(build_draw(first, 10), build_draw(second, 10))
author.sync_with(archive)
author.kill()
tablet.sync_with(archive, metered=True)
if not IS_CONTROL:
    archive.restore_backup(backup)
    tablet.sync_with(archive, metered=True)
    fleet.request_write_off(lost_id, archive)
holder.sync_with(archive)
tablet.change_replica_set(join=[second])
for _ in range(3):
    tablet.sync_with(holder)
    boards = tablet.read_snapshot()["boards"]
    counts = [boards[board]["items"]["hose"]["counters"]["count"] for board in (first, second) if board in boards]
    check_condition(len(set(counts)) == 1, f"one transaction drew 10 of 40 on both boards, and one read shows {counts}")
