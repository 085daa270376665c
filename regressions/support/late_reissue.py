"""A move of a task of 0.3.0 is written off and reissued, and operations that name no birth have followed it."""

from .clocks import set_clocks
from .fleet import Fleet
from .meetings import add_holder, complete_meeting, sync_own_boards, sync_through
from .operations import build_create, build_delete, build_move, build_set
from .upgrades import upgrade_nodes, use_previous_release

BOARD_NAMES = ("source", "other", "target", "next")


def build_operation(name, boards):
    """The operation `name` on the item `1` of the board `target`. `edit_next` edits it on the board `next`."""
    return {
        "edit": build_set(boards["target"], "1", status="done"),
        "note": build_set(boards["target"], "1", note="seen"),
        "delete": build_delete(boards["target"], "1"),
        "move": build_move(boards["target"], "1", boards["next"]),
        "edit_next": build_set(boards["next"], "1", status="done"),
    }[name]


def list_items(node, boards):
    snapshot = node.read_snapshot()["boards"]
    shown = [(name, snapshot[board]) for name, board in boards.items() if board in snapshot]
    assert not any(content.get("pending") for _, content in shown), shown
    items = [(name, item["fields"]) for name, content in shown for item in content["items"].values()]
    return sorted(items, key=repr)


def run_late_reissue(
    operations, *, namesake="other", is_provisional=False, loses_create=False, later=(), has_write_off=True
):
    """Returns the items of both archives, and of a tablet with the boards `target` and `next`.

    The task `first` moves from `source` to `target`, where a tablet commits `operations`: under 0.3.0, or after its
    upgrade if `is_provisional`. The older task `second` has its id, and is on the board `namesake`, or has `passed`
    through `target`. The tablet commits the operations `later` between the write-off and the reissue.
    """
    use_previous_release()
    fleet = Fleet()
    archive, remote = (fleet.add_node(name, is_archive=True) for name in ("archive", "remote"))
    boards = {name: archive.create_board() for name in BOARD_NAMES}
    source, other, target, following = boards.values()
    if namesake:
        archive.commit_operations(build_create(other, "1", {"title": "second"}))
    if namesake in ("target", "passed"):
        archive.commit_operations(build_move(other, "1", target))
    if namesake == "passed":
        archive.commit_operations(build_move(target, "1", other))
    create = build_create(source, "1", {"title": "first"})
    if not loses_create:
        archive.commit_operations(create)
    author = fleet.add_node("author", "--relay-budget", "0")
    author.change_replica_set(join=[source])
    sync_own_boards(author, archive)
    tablet = add_holder(fleet, "tablet", archive, target, following, options=("--relay-budget", "0"))
    complete_meeting(remote, archive)
    set_clocks(fleet, 60)
    author.change_replica_set(join=[target])
    sync_own_boards(author, archive)
    lost_ids = [author.commit_operations(create)] if loses_create else []
    lost_ids.append(author.commit_operations(build_move(source, "1", target)))
    complete_meeting(author, remote)
    author.kill()
    sync_own_boards(tablet, remote)
    if is_provisional:
        upgrade_nodes(archive, remote, tablet)
    for name in operations:
        tablet.commit_operations(build_operation(name, boards))
    if not is_provisional:
        sync_own_boards(tablet, remote)
        upgrade_nodes(archive, remote, tablet)
    if has_write_off:
        tablet.sync_with(archive)
        for transaction_id in lost_ids:
            fleet.request_write_off(transaction_id, archive)
        assert not archive.get_status()["missing"]
        sync_through(archive, tablet, round_count=2)
    for name in later:
        tablet.commit_operations(build_operation(name, boards))
    sync_through(archive, remote, tablet)
    shown = [list_items(node, boards) for node in (archive, remote, tablet)]
    fleet.close()
    return shown
