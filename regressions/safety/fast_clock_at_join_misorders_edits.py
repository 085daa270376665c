"""Expected: of two concurrent edits the later wins, if every transaction was written with a right clock (G7, G8, G9).
0.4.0: a join request advances the joiner's logical clock, and its snapshots pass that date on, so the later edit is
lost.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting, sync_through
from support.operations import build_create, build_move, build_set

HOUR_S = 3_600

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
earlier, later = fleet.add_node("earlier"), fleet.add_node("later")
# The viewer never writes.
viewer = fleet.add_node("viewer", "--clock-offset-s", str(0 if IS_CONTROL else 365 * DAY_S))
source, board = later.create_board("source"), later.create_board("crew")
later.commit_operations(build_create(source, "task", {"status": "open"}))
later.commit_operations(build_move(source, "task", board))
complete_meeting(later, archive)
complete_join(viewer, archive, board)
set_clocks(fleet, 0)
complete_join(earlier, viewer, board)

earlier.commit_operations(build_set(board, "task", status="road open"))
set_clocks(fleet, 5 * HOUR_S)
later.commit_operations(build_set(board, "task", status="road closed"))
sync_through(archive, earlier, later, viewer)
statuses = {node.read_items(board)["task"]["fields"]["status"] for node in fleet.nodes}
fleet.close()
check_condition(statuses == {"road closed"}, f"the edit that is 5 hours later has lost: the status is {statuses}")
