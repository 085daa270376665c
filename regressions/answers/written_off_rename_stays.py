"""Expected: after the write-off of a rename, all holders of the board show the same name (O9, B5).
0.4.0: a tablet that had the rename takes new snapshots, but keeps the written-off name for good.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_draw, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
author = fleet.add_node("author")
tablet = fleet.add_node("tablet")
board = author.create_board("Division A")
author.commit_operations(build_supply(board))
author.sync_with(archive)
tablet.change_replica_set(join=[board])
tablet.sync_with(archive)
backup = archive.create_backup()
if IS_CONTROL:
    lost_id = author.commit_operations(build_draw(board, 5))
else:
    lost_id = author.send_request("PATCH", f"/v1/boards/{board}", {"name": "Division Z"})["id"]
author.sync_with(archive)
tablet.sync_with(archive, metered=True)
author.kill()
archive.restore_backup(backup)
tablet.commit_operations(build_draw(board, 1))
tablet.sync_with(archive, metered=True)
fleet.request_write_off(lost_id, archive)
for _ in range(4):
    tablet.commit_operations(build_draw(board, 1))
    tablet.sync_with(archive)
assert tablet.read_items(board) == archive.read_items(board) and not tablet.get_status()["needs_snapshots"]
names = {
    node.name: node.send_request("GET", f"/v1/boards?ids={board}")["boards"][0]["name"] for node in (archive, tablet)
}
check_condition(len(set(names.values())) == 1, f"with equal items and nothing waiting, the board's names are {names}")
