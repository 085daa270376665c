"""Expected: an archive that loses its disk refills from the tablets, also with a reissue of its own transaction (G11,
G12, O10).
0.4.0: the tablet that had pinned the original evicts the reissue, so the draw is lost and later edits are held back.
"""

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, keeper = fleet.add_node("archive", is_archive=True), fleet.add_node("keeper")
board = keeper.create_board()
keeper.commit_operations(build_supply(board))
keeper.sync_with(archive)
tablet = add_holder(fleet, "tablet", archive, board)
backup = archive.create_backup()
lost_id = archive.commit_operations(build_draw(board, 10))
keeper.sync_with(archive)
tablet.sync_with(archive, metered=True)
archive.restore_backup(backup)
tablet.sync_with(archive, metered=True)
if not IS_CONTROL:
    fleet.request_write_off(lost_id, archive)
sync_through(archive, keeper, tablet)
tablet.commit_operations(build_draw(board, 1))
sync_through(archive, keeper, tablet)
assert [find_count(node, board, "hose") for node in fleet.nodes] == [29] * 3
for node in (keeper, tablet):
    node.send_request("POST", "/v1/compact")
archive.restore_backup(backup)
sync_through(archive, keeper, tablet, round_count=5)
count, missing = find_count(archive, board, "hose"), archive.get_status()["missing"]
check_condition(count == 29, f"expected the count 29 on the archive, got {count}; missing: {missing}")
