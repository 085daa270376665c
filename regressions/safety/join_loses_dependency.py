"""Expected: a transaction follows all that its author showed, also on a board that it has just joined (B4, G1, R8).
0.4.0: a crew mate's head summary claims to follow a joined board's entry, so the joiner's next commit does not depend
on it.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import sync_own_boards

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
mate, joiner, holder, depot, carrier, observer = (
    fleet.add_node(name) for name in ("mate", "joiner", "holder", "depot", "carrier", "observer")
)


def create_item(node, board, item):
    node.commit_operations({"op": "create", "board": board, "item": item, "fields": {"title": item}})


tasks, supplies = mate.create_board("tasks"), depot.create_board("supplies")
create_item(mate, tasks, "task-1")
sync_own_boards(mate, archive)
for node in (joiner, carrier):
    node.change_replica_set(join=[tasks])
    sync_own_boards(node, archive)
create_item(depot, supplies, "supply-1")
sync_own_boards(depot, archive)
holder.change_replica_set(join=[supplies])
sync_own_boards(holder, archive)
create_item(holder, supplies, "cause")

# The holder and the joiner miss these two archived transactions.
create_item(depot, supplies, "supply-2")
sync_own_boards(depot, archive)
create_item(mate, tasks, "task-2")
sync_own_boards(mate, archive)
observer.change_replica_set(join=[tasks, supplies])
sync_own_boards(observer, archive)

# Both crew mates stage the holder's snapshot, which neither can show yet. In the control only the joiner
# does.
for node in [joiner] if IS_CONTROL else [joiner, mate]:
    node.change_replica_set(join=[supplies])
    sync_own_boards(node, holder)
sync_own_boards(joiner, mate)
if IS_CONTROL:
    sync_own_boards(joiner, holder)
sync_own_boards(joiner, depot)
assert "cause" in joiner.read_items(supplies), "the joiner must show the cause before it commits the effect"
create_item(joiner, tasks, "effect")

sync_own_boards(carrier, joiner)
sync_own_boards(observer, carrier)
boards = observer.read_snapshot()["boards"]
shown = sorted([*boards[tasks]["items"], *boards[supplies]["items"]])
fleet.close()
check_condition("cause" in shown or "effect" not in shown, f"the observer shows the effect without its cause: {shown}")
