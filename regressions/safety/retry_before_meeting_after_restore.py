"""Expected: a write that is repeated with its `request_id` counts once after all meetings, also if the tablet was
restored in between (A5).
0.4.0: a retry before the restored tablet's first meeting commits again, and the draw of 3 counts twice for good.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
board = tablet.create_board()
tablet.commit_operations({"op": "create", "board": board, "item": "hose", "counters": {"count": 40}})
backup = tablet.create_backup()
draw = {"op": "add", "board": board, "item": "hose", "counter": "count", "delta": -3}
tablet.commit_operations(draw, request_id="draw-1")
tablet.sync_with(archive)
tablet.restore_backup(backup)
if IS_CONTROL:
    tablet.sync_with(archive)
tablet.commit_operations(draw, request_id="draw-1")
for _ in range(4):
    tablet.sync_with(archive)
counts = [node.read_items(board)["hose"]["counters"]["count"] for node in (tablet, archive)]
check_condition(counts == [37, 37], f"tablet and archive show the counts {counts}, expected 37")
