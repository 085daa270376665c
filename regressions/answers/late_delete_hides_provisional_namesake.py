"""Expected: a tablet lists a task as pending if a delete of 0.3.0 can be on either of two with its id.
Once: it showed the deleted task and hid the other until snapshots arrived. The control deletes after the upgrade.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks, set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_tablet_without_history, sync_own_boards, sync_through
from support.operations import build_create, build_delete, build_move
from support.upgrades import upgrade_nodes, use_previous_release


def describe_board(node, board):
    """Returns the titles of the items, and the ids of the pending tasks."""
    content = node.read_snapshot()["boards"][board]
    return [item["fields"]["title"] for item in content["items"].values()], list(content.get("pending", ()))


def check_delete(deleter_name):
    """`mate` and `carrier` delete the task `resident` under 0.3.0, and `tablet` deletes `moved` after its upgrade."""
    use_previous_release()
    fleet = Fleet()
    archive = fleet.add_node("archive", is_archive=True)
    source, target, other = (archive.create_board() for _ in range(3))
    archive.commit_operations(build_create(other, "2"))
    archive.commit_operations(build_create(source, "1", {"title": "moved"}))
    mover = add_tablet_without_history(fleet, "mover", archive, source, target)
    set_clocks(fleet, 60)
    archive.commit_operations(build_create(target, "1", {"title": "resident"}))
    nodes = {name: add_tablet_without_history(fleet, name, archive, target) for name in ("tablet", "mate", "carrier")}
    tablet, mate, carrier = nodes.values()
    set_clocks(fleet, 120)
    mover.commit_operations(build_move(source, "1", target))
    # The carrier gets only a part of the move, and so passes it on untranslated.
    for node in (mover, carrier):
        sync_own_boards(node, archive)
    set_clocks(fleet, 180)
    is_released = deleter_name != "tablet"
    if is_released:
        nodes[deleter_name].commit_operations(build_delete(target, "1"))
    upgrade_nodes(*fleet.nodes)
    set_persistent_clocks(fleet, 240)
    for peer in (carrier, mate):
        sync_own_boards(tablet, peer)
    if not is_released:
        ids = {item["fields"]["title"]: key for key, item in tablet.read_items(target).items()}
        tablet.commit_operations(build_delete(target, ids["moved"]))
    tablet.kill()
    tablet.start()
    expected, shown = (["moved" if is_released else "resident"], []), describe_board(tablet, target)
    is_withheld = is_released and shown == ([], ["1"])
    check_condition(shown == expected or is_withheld, f"after the delete of {deleter_name}: {shown}")
    sync_through(archive, tablet, carrier, mate)
    shown = describe_board(tablet, target)
    check_condition(shown == expected, f"with snapshots after the delete of {deleter_name}: {shown}")
    fleet.close()


for name in ("tablet",) if IS_CONTROL else ("tablet", "mate", "carrier"):
    check_delete(name)
