"""Expected: of two concurrent edits from right clocks the later wins, when both show the writes of fast clocks (G8).
Four clocks with falling leads have written the field. A build whose stamps hold only those merges the last two elements
for the earlier edit. The later one, made after the last of those dates, has room and stays below it.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_set

YEAR_S = 365 * DAY_S
LEADS_S = [40 * YEAR_S, 30 * YEAR_S, 20 * YEAR_S, 2 * DAY_S]

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_create(board, "task", {"status": "new"}))
fast, early, late = (add_holder(fleet, name, archive, board) for name in ("fast", "early", "late"))
for lead_s in LEADS_S[1:] if IS_CONTROL else LEADS_S:
    fast.send_request("PUT", "/v1/clock", {"offset_s": lead_s})
    fast.commit_operations(build_set(board, "task", status="fast"))
set_clocks(fleet, 600)
sync_through(archive, fast, early, late)

early.commit_operations(build_set(board, "task", status="earlier"))
set_clocks(fleet, 3 * DAY_S)
late.commit_operations(build_set(board, "task", status="later"))
sync_through(archive, early, late)
statuses = [node.read_items(board)["task"]["fields"]["status"] for node in (archive, early, late)]
check_condition(set(statuses) == {"later"}, f"the devices show the statuses {statuses}, expected 'later'")
