"""Expected: of two concurrent edits from right clocks the later wins, when no wrong clock has written that task (G8).
0.4.0: for a task that has moved, the earlier wins if its author has a transaction of a crew mate with a fast clock.
Once, that lasted until the first meeting with an upgraded archive.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_release_0_4

if not IS_CONTROL:
    use_release_0_4()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, board = (archive.create_board(name) for name in ("source", "board"))
archive.commit_operations(build_create(source, "task"))
mover, fast, early, late = (
    add_holder(fleet, name, archive, board, *[source] * (name == "mover"))
    for name in ("mover", "fast", "early", "late")
)
mover.commit_operations(build_move(source, "task", board))
for node in (mover, fast, early, late):
    complete_meeting(node, archive, metered=True, relay=False)
fast.send_request("PUT", "/v1/clock", {"offset_s": DAY_S})
fast.commit_operations(build_create(board, "other"))
complete_meeting(early, fast, relay=False)
upgrade_nodes(*fleet.nodes)
early.commit_operations(build_set(board, "task", title="earlier"))
set_clocks(fleet, 3_600)
late.commit_operations(build_set(board, "task", title="later"))
sync_through(archive, early, late)
title = early.read_items(board)["task"]["fields"]["title"]
check_condition(title == "later", f"the title is {title!r}, expected 'later'")
