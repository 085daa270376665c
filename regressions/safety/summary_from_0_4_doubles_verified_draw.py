"""Expected: after their upgrade, tablets of 0.5.0 count each addition once, at the latest after meeting
an archive (B4, B5, B11, I7). Without the fix: a tablet takes the heads of a catch-up from a tablet of 0.4.0 that has
lost a dependency, and loses it too. Its board stays verified, so a newcomer that joins from it counts a draw twice for
good.
"""

from support.api import commit_each, read_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import sync_own_boards, sync_through
from support.operations import build_create, build_draw, build_supply
from support.upgrades import upgrade_nodes, use_release_0_4, use_release_0_5

use_release_0_4()
fleet = Fleet()
old_mate, old_joiner = fleet.add_node("old-mate"), fleet.add_node("old-joiner")
use_release_0_5()
archive = fleet.add_node("archive", is_archive=True)
names = ("holder", "depot", "dispatcher", "leader", "tablet", "newcomer")
holder, depot, dispatcher, leader, tablet, newcomer = map(fleet.add_node, names)
tasks, supplies = old_mate.create_board("tasks"), depot.create_board("supplies")


def upload_operation(node, operation):
    node.commit_operations(operation)
    sync_own_boards(node, archive)


def join_at(node, peer, *boards):
    node.change_replica_set(join=boards)
    sync_own_boards(node, peer)


upload_operation(old_mate, build_create(tasks, "first"))
join_at(old_joiner, archive, tasks)
upload_operation(depot, build_supply(supplies, count=10_000))
join_at(holder, archive, supplies)
join_at(tablet, archive, tasks, supplies)
holder.commit_operations(build_draw(supplies, 500))
upload_operation(depot, build_draw(supplies, 100))
upload_operation(old_mate, build_create(tasks, "second"))
for node in (dispatcher, leader):
    join_at(node, archive, tasks, supplies)
# Between the two tablets of 0.4.0, the dependencies of old_joiner lose the draw of 500.
for node in (old_joiner, old_mate):
    join_at(node, holder, supplies)
for peer in (old_mate, depot):
    sync_own_boards(old_joiner, peer)
if IS_CONTROL:
    upgrade_nodes(old_joiner, use_release=use_release_0_5)
sync_own_boards(tablet, old_joiner)
assert read_count(tablet, supplies) == 9_400

upgrade_nodes(*fleet.nodes)
commit_each(dispatcher, [build_draw(supplies, 1)] * 4_200)
for node, peer in [(dispatcher, archive), (leader, archive), (tablet, leader)]:
    sync_own_boards(node, peer)
newcomer.change_replica_set(join=[supplies])
newcomer.sync_with(tablet)
sync_through(archive, holder, tablet, newcomer)
counts = {node.name: read_count(node, supplies) for node in (archive, tablet, newcomer)}
check_condition(set(counts.values()) == {5_200}, f"after 3 meetings with the archive, counts={counts}, expected 5200")
