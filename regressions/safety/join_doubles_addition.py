"""Expected: a newcomer applies each addition once, and ends with the archive's count (B5, B11, I7).
0.4.0: a holder whose dependencies have lost a head serves a snapshot without that head, so the newcomer applies it
again.
"""

from support.api import commit_each
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import sync_own_boards
from support.operations import build_draw

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
mate, joiner, holder, depot, dispatcher, leader, newcomer = (
    fleet.add_node(name) for name in ("mate", "joiner", "holder", "depot", "dispatcher", "leader", "newcomer")
)
tasks, supplies = mate.create_board("tasks"), depot.create_board("supplies")


mate.commit_operations({"op": "create", "board": tasks, "item": "task-1", "fields": {"title": "First"}})
sync_own_boards(mate, archive)
joiner.change_replica_set(join=[tasks])
sync_own_boards(joiner, archive)
depot.commit_operations({"op": "create", "board": supplies, "item": "hose", "counters": {"count": 10_000}})
sync_own_boards(depot, archive)
holder.change_replica_set(join=[supplies])
sync_own_boards(holder, archive)
holder.commit_operations(build_draw(supplies, 500))

# The holder and the joiner miss these two archived transactions.
depot.commit_operations(build_draw(supplies, 100))
sync_own_boards(depot, archive)
mate.commit_operations({"op": "create", "board": tasks, "item": "task-2", "fields": {"title": "Second"}})
sync_own_boards(mate, archive)
for node in (dispatcher, leader):
    node.change_replica_set(join=[tasks, supplies])
    sync_own_boards(node, archive)

# Both crew mates stage the holder's snapshot, which neither can show yet. In the control only the joiner
# does.
for node in [joiner] if IS_CONTROL else [joiner, mate]:
    node.change_replica_set(join=[supplies])
    sync_own_boards(node, holder)
sync_own_boards(joiner, mate)
if IS_CONTROL:
    sync_own_boards(joiner, holder)
sync_own_boards(joiner, depot)
assert joiner.read_items(supplies)["hose"]["counters"]["count"] == 9_400

# The leader takes a state transfer from the archive, and forwards it.
commit_each(dispatcher, [build_draw(supplies, 1)] * 4_200)
for node, peer in [(dispatcher, archive), (leader, archive), (joiner, leader)]:
    sync_own_boards(node, peer)
newcomer.change_replica_set(join=[supplies])
newcomer.sync_with(joiner)

for node in fleet.nodes[1:] * 2:
    assert node.sync_with(archive)["complete"]
counts = {node.name: node.read_items(supplies)["hose"]["counters"]["count"] for node in (archive, joiner, newcomer)}
fleet.close()
check_condition(
    set(counts.values()) == {5_200},
    f"after all devices have met the archive twice the counts are {counts}, expected 5200",
)
