"""Expected: a move of a merged item counts for the task whose values its author saw, also after an upgrade (I15).
Once: the upgrade of a fleet in which release 0.5.0 had separated the tasks swapped their boards.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release, use_release_0_5

use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = board_a, board_b, board_c = sorted(archive.create_board() for _ in range(3))
archive.commit_operations(
    build_create(board_a, "1", {"title": "first", "crew": 0}),
    build_create(board_b, "1", {"title": "second", "crew": 0}),
)
alice, bob = (add_holder(fleet, name, archive, *boards) for name in ("alice", "bob"))
set_persistent_clocks(fleet, 20)
alice.commit_operations(build_set(board_a, "1", crew=1))
bob.commit_operations(build_move(board_b, "1", board_c))
set_persistent_clocks(fleet, 40)
alice.commit_operations(build_move(board_a, "1", board_c))
use_release_0_5()
for node in fleet.nodes:
    node.kill()
    node.start()
alice.sync_with(bob)
assert alice.read_items(board_c)["1"]["fields"]["title"] == "second"
if not IS_CONTROL:
    alice.commit_operations(build_move(board_c, "1", board_a))
sync_through(archive, alice, bob)
expected = [[item["fields"] for item in archive.read_items(board).values()] for board in boards]
upgrade_nodes(*fleet.nodes)
sync_through(archive, alice, bob)
shown = [[item["fields"] for item in archive.read_items(board).values()] for board in boards]
is_equal = [sorted(map(str, items)) for items in shown] == [sorted(map(str, items)) for items in expected]
check_condition(is_equal, f"the boards show {shown}, and before the upgrade {expected}")
