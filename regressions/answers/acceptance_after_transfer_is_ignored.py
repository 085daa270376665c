"""Expected: accepting a conflict closes it on each device that the transaction reaches (I27, I23).
Once: a state transfer compresses the slot of a task that has left a closed board, which removes the stamp of its
arrival. The acceptance then has stamp 0, and the archive keeps listing the `edit_after_close` conflict.
"""

from support.api import accept_conflicts, commit_each, update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting, sync_through
from support.operations import build_create, build_draw, build_move, build_supply

fleet = Fleet()
archive, mover = fleet.add_node("archive", is_archive=True), fleet.add_node("mover")
reviewer = fleet.add_node("reviewer", *["--no-coalescing"] * IS_CONTROL)
closed, second, third = (mover.create_board(name) for name in ("closed", "second", "third"))
mover.commit_operations(build_create(closed, "task", {"title": "Clear road"}), build_supply(second, count=10_000))
complete_meeting(mover, archive)
update_board(archive, closed, closed=True)
complete_join(reviewer, archive, closed, second)

mover.commit_operations(build_move(closed, "task", second))
mover.commit_operations(build_move(second, "task", third))
commit_each(mover, [build_draw(second, 1)] * 4_200)
complete_meeting(mover, archive)
complete_meeting(reviewer, archive, metered=True)
assert [conflict["type"] for conflict in reviewer.list_conflicts()] == ["edit_after_close"]
assert reviewer.list_conflicts()[0]["id"] == archive.list_conflicts()[0]["id"]

accept_conflicts(reviewer)
sync_through(archive, reviewer)
conflicts = {node.name: node.list_conflicts() for node in (reviewer, archive)}
fleet.close()
check_condition(not any(conflicts.values()), f"the only conflict was accepted, but the conflicts are {conflicts}")
