"""Expected: an upgrade keeps the outcome of transactions of 0.3.0 that reuse an id, also if they are unsent (I15, B1).
That release wrote one operation for each board and id, so such a transaction lacks a delete or half of a move.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import sync_own_boards
from support.operations import build_create, build_delete, build_move, build_set, build_supply
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = board_x, board_y, board_z = [archive.create_board(name) for name in "XYZ"]
transactions = {
    "recreated": [build_delete(board_x, "recreated"), build_create(board_x, "recreated", {"new": True})],
    "elsewhere": [build_delete(board_x, "elsewhere"), build_create(board_z, "elsewhere", {"new": True})],
    "supply": [build_delete(board_x, "supply"), build_supply(board_x, "supply")],
    "displaced": [build_delete(board_x, "displaced"), build_move(board_y, "displaced", board_x)],
    "chain": [build_move(board_x, "chain", board_z), build_move(board_y, "chain", board_x)],
}
for board in (board_x, board_y):
    archive.commit_operations(*(build_create(board, item, {"origin": board}) for item in transactions))
# The tablets' logs lack this transaction, so they cannot translate.
archive.commit_operations(build_create(archive.create_board("other"), "other"))
author, reader = tablets = [fleet.add_node(name) for name in ("author", "reader")]
for node in tablets:
    node.change_replica_set(join=boards)
    sync_own_boards(node, archive)
for operations in transactions.values():
    author.commit_operations(*operations)
author.commit_operations(build_set(board_x, "supply", note="dry"))
expected = [author.read_items(board) for board in boards]
upgrade_nodes(*fleet.nodes)
sync_own_boards(reader, archive)
sync_own_boards(reader, author)
for node in tablets * 2:
    sync_own_boards(node, archive)
for node in fleet.nodes:
    shown = [node.read_items(board) for board in boards]
    check_condition(shown == expected, f"{node.name} shows {shown}, expected {expected}")
