"""Expected: devices with the same transactions list the same lost moves for a winning board that they store (B5, I26).
0.5.0: a mark that 0.4.0 has saved on a tablet without the move's destination stays listed there after the upgrade.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move
from support.upgrades import upgrade_nodes, use_release_0_4

if not IS_CONTROL:
    use_release_0_4()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = source, final, lost, detour = sorted(archive.create_board(name) for name in "WXYZ")
archive.commit_operations(build_create(source, "task"))
movers = winner, first, second = [add_holder(fleet, name, archive, *boards) for name in ("winner", "first", "second")]
reader = add_holder(fleet, "reader", archive, source, final)
moves = [(first, source, lost), (second, source, detour), (second, detour, lost), (winner, source, final)]
for index, (node, board, destination) in enumerate(moves):
    set_clocks(fleet, 60 * index)
    node.commit_operations(build_move(board, "task", destination))
for node in movers:
    sync_through(archive, node, reader)
sync_through(archive, *movers, reader)
upgrade_nodes(*fleet.nodes)
sync_through(archive, *movers, reader)
ids = {node.name: [conflict["id"] for conflict in node.list_conflicts()] for node in (archive, reader)}
check_condition(ids["archive"] == ids["reader"], f"the lost moves differ: {ids}")
