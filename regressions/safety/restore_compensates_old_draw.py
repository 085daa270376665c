"""Expected: a request that 0.4.0 has counted twice counts once after the upgrade, and a later restore changes no count
(A5, O3, O12). An earlier fix: the upgrade left both entries alone, and a restore that returned them to their author
compensated one.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_draw, build_supply
from support.upgrades import upgrade_nodes, use_release_0_4

use_release_0_4()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_supply(board))
tablet = add_holder(fleet, "tablet", archive, board)
backup = tablet.create_backup()
tablet.commit_operations(build_draw(board, 3), request_id="draw-1")
sync_through(archive, tablet)
tablet.restore_backup(backup)
tablet.commit_operations(build_draw(board, 3), request_id="draw-1")
sync_through(archive, tablet)
assert read_count(archive, board) == 34

upgrade_nodes(archive, tablet)
sync_through(archive, tablet)
counts = [read_count(archive, board)]
if not IS_CONTROL:
    tablet.restore_backup(backup)
sync_through(archive, tablet)
counts += [read_count(node, board) for node in (archive, tablet)]
fleet.close()
check_condition(counts == [37] * 3, f"the counts after the upgrade and the restore are {counts}, expected 37")
