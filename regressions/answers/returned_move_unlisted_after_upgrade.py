"""Expected: a move that loses to a concurrent move is reported as a conflict (I8, I26).
0.5.0: if the losing moves took the task back to its source, and 0.4.0 wrote the winning move, the archive does not list
it.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move
from support.upgrades import upgrade_nodes, use_release_0_4, use_release_0_5

use_release_0_4()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = first, second, third = [archive.create_board(name) for name in ("first", "second", "third")]
archive.commit_operations(build_create(first, "task"))
loser, winner = (add_holder(fleet, name, archive, *boards) for name in ("loser", "winner"))
upgrade_nodes(archive, loser, *[winner] * IS_CONTROL, use_release=use_release_0_5)

loser.commit_operations(build_move(first, "task", second))
loser.commit_operations(build_move(second, "task", first))
set_clocks(fleet, 60)
winner.commit_operations(build_move(first, "task", third))
sync_through(archive, loser, winner)
upgrade_nodes(archive, loser)
sync_through(archive, loser)
assert all("task" in node.read_items(third) for node in fleet.nodes)
check_condition(archive.list_conflicts(), "two moves lost, but the archive lists no conflict")
