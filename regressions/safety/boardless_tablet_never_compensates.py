"""Expected: a write that is repeated with its `request_id` after a restore counts once after all meetings (A5, O4). An
earlier fix: a tablet that has left its last board becomes a gateway when it meets a crew mate, and a gateway writes no
compensation. The draw of 3 counts twice on every device, although its author holds both entries.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, tablet, peer = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet"), fleet.add_node("peer")
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
tablet.sync_with(archive)
peer.sync_with(archive, join=[board])
backup = tablet.create_backup()
tablet.commit_operations(build_draw(board, 3), request_id="draw-1")
tablet.sync_with(archive)
tablet.restore_backup(backup)
tablet.commit_operations(build_draw(board, 3), request_id="draw-1")
if not IS_CONTROL:
    tablet.change_replica_set(leave=[board])
for _ in range(6):
    peer.sync_with(tablet)
    tablet.sync_with(archive)
    peer.sync_with(archive)
counts = [read_count(node, board) for node in (peer, archive)]
check_condition(counts == [37, 37], f"peer and archive show the counts {counts}, expected 37")
