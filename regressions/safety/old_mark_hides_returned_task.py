"""Expected: after concurrent moves, a task is on one board (I8, B5), also if a device of 0.4.0 has repaired some.
That repair repeats the mark of an earlier lost move, without a slice on its board. The mark replaced the key of a later
move to that board, so no repair removed that copy. In the control, the repairing archive runs 0.5.0.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_move
from support.upgrades import upgrade_nodes, use_release_0_4, use_release_0_5

use_release_0_4()
fleet = Fleet()
old_archive, archive = (fleet.add_node(name, is_archive=True) for name in ("old-archive", "archive"))
boards = source, first, second, third, last = [old_archive.create_board(name) for name in "ABCDE"]
old_archive.commit_operations(build_create(source, "task"))
movers = [add_holder(fleet, f"mover-{index}", old_archive, *boards) for index in range(3)]
complete_meeting(archive, old_archive)
upgrade_nodes(archive, *movers, *[old_archive] * IS_CONTROL, use_release=use_release_0_5)

moves = [
    (movers[0], source, first, old_archive),
    (movers[1], source, second, old_archive),
    (movers[0], first, third, old_archive),
    (archive, third, second, None),
    (movers[2], source, last, old_archive),
]
for index, (mover, board, destination, peer) in enumerate(moves):
    set_clocks(fleet, 60 * index)
    if mover is archive:
        complete_meeting(archive, old_archive)
    mover.commit_operations(build_move(board, "task", destination))
    if peer:
        complete_meeting(mover, peer)

gateway = fleet.add_node("gateway")
complete_meeting(gateway, old_archive)
upgrade_nodes(*fleet.nodes)
complete_meeting(gateway, archive)
actual = [board for board in boards if "task" in archive.read_items(board)]
check_condition(actual == [last], f"the archive shows the task on {actual}, expected {[last]}")
