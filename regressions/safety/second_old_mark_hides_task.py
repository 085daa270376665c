"""Expected: after concurrent moves, a task is on one board with its edit (I8, B5), also if two devices of
0.4.0 repair one conflict.
Their marks replaced and settled the key of a later move. In the control, only one of them receives the last
move.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks, set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_release_0_4, use_release_0_5

use_release_0_4()
fleet = Fleet()
old_archive, other_old_archive, archive = (
    fleet.add_node(name, is_archive=True) for name in ("old-0", "old-1", "archive")
)
boards = source, first, second, third, last = [old_archive.create_board(name) for name in "ABCDE"]
old_archive.commit_operations(build_create(source, "task"))
movers = [add_holder(fleet, f"mover-{index}", old_archive, *boards) for index in range(3)]
complete_meeting(archive, old_archive)
upgrade_nodes(archive, *movers, use_release=use_release_0_5)


def read_copies(node):
    items = {name: node.read_items(board) for name, board in zip("ABCDE", boards, strict=True)}
    return {name: board_items["task"]["fields"] for name, board_items in items.items() if "task" in board_items}


moves = [(movers[0], source, first), (movers[1], source, second), (movers[0], first, third)]
for index, (mover, board, destination) in enumerate(moves):
    set_clocks(fleet, 60 * index)
    mover.commit_operations(build_move(board, "task", destination))
    complete_meeting(mover, old_archive)
complete_meeting(archive, old_archive)
complete_meeting(other_old_archive, old_archive)
set_clocks(fleet, 180)
archive.commit_operations(build_move(third, "task", second))
archive.commit_operations(build_set(second, "task", note="edited"))
set_persistent_clocks(fleet, 240)
movers[2].commit_operations(build_move(source, "task", last))

old_archives = [old_archive] + [other_old_archive] * (not IS_CONTROL)
couriers = [fleet.add_node(f"courier-{index}") for index in range(len(old_archives))]
gateway = fleet.add_node("gateway")
for courier in couriers:
    complete_meeting(courier, movers[2])
for courier, peer in zip(couriers, old_archives, strict=True):
    complete_meeting(courier, peer)
for courier in couriers:
    complete_meeting(gateway, courier)
upgrade_nodes(*fleet.nodes)
complete_meeting(gateway, archive)
actual = read_copies(archive)

expected = {"E": {"note": "edited"}}
check_condition(actual == expected, f"the archive shows {actual}, expected {expected}")
