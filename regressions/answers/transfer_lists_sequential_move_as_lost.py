"""Expected: two moves of a task by one tablet are no conflict, also after a state transfer (I8, I23, I26).
0.4.0: the transfer folds two repairs of an edit without the move between them, and the tablet lists its first move as
lost.
"""

from support.api import commit_each
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting, sync_through
from support.operations import build_create, build_draw, build_move, build_set, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
editor, courier = fleet.add_node("editor"), fleet.add_node("courier")
mover = fleet.add_node("mover", *["--no-coalescing"] * IS_CONTROL)
first, second, third = (mover.create_board(name) for name in ("first", "second", "third"))
mover.commit_operations(build_create(first, "task", {"title": "Clear road"}), build_supply(first, count=10_000))
complete_meeting(mover, archive)
complete_join(editor, archive, first)

editor.commit_operations(build_set(first, "task", note="Bring saws"))
mover.commit_operations(build_move(first, "task", second))
complete_meeting(mover, archive)
mover.commit_operations(build_move(second, "task", third))
complete_meeting(courier, mover)

# One repair takes the edit to the second board, and a later one to the third.
sync_through(archive, editor)
sync_through(archive, courier)
commit_each(editor, [build_draw(first, 1)] * 4_200)
sync_through(archive, editor)
for _ in range(3):
    complete_meeting(mover, archive, metered=True)
assert mover.read_items(third)["task"]["fields"]["note"] == "Bring saws"
conflicts = {node.name: node.list_conflicts() for node in (mover, archive)}
fleet.close()
check_condition(not any(conflicts.values()), f"no two moves were concurrent, but the conflicts are {conflicts}")
