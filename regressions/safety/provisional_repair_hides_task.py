"""Expected: an upgraded tablet keeps showing a task of 0.3.0 whose namesake has concurrently moved to its former board.
Once: the tablet's repair joined both, so it showed the namesake's values in place of the task until snapshots arrived.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import sync_own_boards, sync_through
from support.operations import build_create, build_move
from support.upgrades import upgrade_nodes, use_previous_release


def add_tablet(name, *boards):
    node = fleet.add_node(name, "--relay-budget", "0")
    node.change_replica_set(join=boards)
    sync_own_boards(node, archive)
    return node


def list_titles(board):
    return [item["fields"]["title"] for item in tablet.read_items(board).values()]


use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, other, target = (archive.create_board() for _ in range(3))
second_id = "2" if IS_CONTROL else "1"
archive.commit_operations(build_create(source, "1", {"title": "first"}))
archive.commit_operations(build_create(other, second_id, {"title": "second"}))
alice = add_tablet("alice", source, other)
bob, carrier, tablet = (add_tablet(name, source, target) for name in ("bob", "carrier", "tablet"))
set_clocks(fleet, 60)
alice.commit_operations(build_move(other, second_id, source))
set_clocks(fleet, 120)
bob.commit_operations(build_move(source, "1", target))
# An author who received the other move would repair the conflict under 0.3.0.
for node, peer in ((carrier, bob), (tablet, alice), (tablet, carrier)):
    sync_own_boards(node, peer)
assert list_titles(target) == ["first"], list_titles(target)
upgrade_nodes(*fleet.nodes)
upgraded = list_titles(target)
sync_through(archive, tablet, alice, bob)
assert [list_titles(board) for board in (source, target)] == [["second"], ["first"]]
check_condition(upgraded == ["first"], f"after the upgrade, the destination shows {upgraded}")
