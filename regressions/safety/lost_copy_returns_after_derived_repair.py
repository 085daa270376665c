"""Expected: the copy of a losing move stays away once a tablet has shown the winning move, as in release 0.7.0.
The tablet derives the repair of two moves, and then learns that the task has left for a board that it does not store.
With the first derived repairs it listed the losing copy again, as a pending task that a user could move.
In the control a commit has published the repair before that.
"""

from support.bundles import export_bundle, import_bundle
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder
from support.operations import build_create, build_move

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, losing, winning, unstored = (archive.create_board(name) for name in ("source", "losing", "winning", "unstored"))
archive.commit_operations(build_create(source, "task", {"title": "Clear road"}))
reader = add_holder(fleet, "reader", archive, source, losing, winning)
loser = add_holder(fleet, "loser", archive, source, losing)
winner = add_holder(fleet, "winner", archive, source, winning, unstored)


def carry_bundle(exporter, name):
    export_bundle(exporter, f"{fleet.directory}/{name}")
    import_bundle(reader, f"{fleet.directory}/{name}")


loser.commit_operations(build_move(source, "task", losing))
set_clocks(fleet, 10)
winner.commit_operations(build_move(source, "task", winning))
carry_bundle(loser, "losing-move")
carry_bundle(winner, "winning-move")
assert "task" in reader.read_items(winning) and reader.read_snapshot()["boards"][losing] == {"items": {}}
if IS_CONTROL:
    reader.commit_operations(build_create(source, "note"))
winner.commit_operations(build_move(winning, "task", unstored))
carry_bundle(winner, "later-move")
assert "task" not in reader.read_items(winning)
board = reader.read_snapshot()["boards"][losing]
check_condition(board == {"items": {}}, f"the board of the losing move has {board}")
