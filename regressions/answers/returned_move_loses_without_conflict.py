"""Expected: a move that loses to a concurrent move is reported as a conflict (I8, I26).
0.4.0: if the losing moves took the task back to its first board, no device lists a conflict.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move

fleet = Fleet()
archive, loser = fleet.add_node("archive", is_archive=True), fleet.add_node("loser")
first, second, third = (loser.create_board(name) for name in ("first", "second", "third"))
loser.commit_operations(build_create(first, "task"))
complete_meeting(loser, archive)
winner = add_holder(fleet, "winner", archive, first, second, third)

loser.commit_operations(build_move(first, "task", second))
if not IS_CONTROL:
    loser.commit_operations(build_move(second, "task", first))
set_clocks(fleet, 10)
winner.commit_operations(build_move(first, "task", third))
sync_through(archive, loser, winner)
assert all("task" in node.read_items(third) for node in fleet.nodes)
counts = {node.name: len(node.list_conflicts()) for node in fleet.nodes}
fleet.close()
check_condition(counts["archive"] > 0, f"two moves lost, but the conflict counts are {counts}")
