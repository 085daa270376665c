"""Expected: a task and a supply of 0.3.0 with one id each keep their own edits (I15, B5).
An edit of that release does not say which kind of item it is on.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import sync_own_boards
from support.operations import build_create, build_set, build_supply
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_create(archive.create_board("other"), "other"))
author, reader = tablets = [fleet.add_node(name) for name in ("author", "reader")]
for node in tablets:
    node.change_replica_set(join=[board])
    sync_own_boards(node, archive)
reader.commit_operations(build_supply(board, "1"))
set_persistent_clocks(fleet, 60)
author.commit_operations(build_create(board, "1"))
sync_own_boards(author, archive)
author.commit_operations(build_set(board, "1", status="done"))
upgrade_nodes(*fleet.nodes)
for _ in range(2):
    sync_own_boards(reader, archive)
reader.commit_operations(build_set(board, "1", note="dry"))
sync_own_boards(reader, author)
for node in tablets * 2:
    sync_own_boards(node, archive)
expected = [({"note": "dry"}, True), ({"status": "done"}, False)]
for node in fleet.nodes:
    shown = [(item["fields"], bool(item["counters"])) for _, item in sorted(node.read_items(board).items())]
    check_condition(shown == expected, f"{node.name} shows {shown}, expected {expected}")
