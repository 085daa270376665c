"""Expected: of two concurrent edits from right clocks the later wins, when no wrong clock has written that task (G8).
Once: the upgrade discarded what a tablet knew from a complete catch-up under 0.5.0, so until its next meeting with an
archive its edit of a moved task took the date of a fast clock.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_release_0_5

if not IS_CONTROL:
    use_release_0_5()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, board = (archive.create_board(name) for name in ("source", "board"))
archive.commit_operations(build_create(source, "task"))
archive.commit_operations(build_move(source, "task", board))
fast, early, late = (add_holder(fleet, name, archive, board) for name in ("fast", "early", "late"))
fast.send_request("PUT", "/v1/clock", {"offset_s": DAY_S})
fast.commit_operations(build_create(board, "other"))
complete_meeting(fast, archive)
complete_meeting(early, archive, metered=True)
upgrade_nodes(archive, fast, early, late)
early.commit_operations(build_set(board, "task", title="earlier"))
upgrade_nodes(early)
early.commit_operations(build_set(board, "task", status="earlier"))
set_clocks(fleet, 3_600)
late.commit_operations(build_set(board, "task", title="later", status="later"))
sync_through(archive, early, late)
fields = early.read_items(board)["task"]["fields"]
check_condition(set(fields.values()) == {"later"}, f"the fields are {fields}, expected 'later' in each")
