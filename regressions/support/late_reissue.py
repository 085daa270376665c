"""A move of a task of 0.3.0 is written off and reissued, and operations that name no birth have followed it."""

import itertools

from .clocks import DAY_S, EXPIRY_OPTIONS, set_clocks, set_persistent_clocks
from .fleet import Fleet
from .meetings import add_holder, complete_meeting, sync_own_boards, sync_through
from .operations import build_create, build_delete, build_move, build_set
from .upgrades import upgrade_nodes, use_previous_release

BOARD_NAMES = ("source", "other", "target", "next")
NAMESAKE_PATHS = {
    None: [],
    "other": ["other"],
    "target": ["other", "target"],
    "passed": ["other", "target", "other"],
    "next": ["other", "target", "next"],
}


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
    operations,
    *,
    namesake="other",
    namesake_fields=None,
    is_namesake_newer=False,
    is_provisional=False,
    loses_create=False,
    later=(),
    translator="archive",
    has_write_off=True,
):
    """Returns the items of both archives, and of a tablet with the boards `target` and `next`.

    The task `first` moves from `source` to `target`, where a tablet commits `operations`: under 0.3.0, or after its
    upgrade if `is_provisional`. The task `second` has its id, and takes the path `NAMESAKE_PATHS[namesake]`. The tablet
    commits the operations `later` between the write-off and the reissue.

    The archive `remote` has the move. It translates the operations of 0.3.0, and also provisional ones unless
    `translator` is `archive`. With `destroyed` or `mate`, it is destroyed before any reissue. Its translation survives
    in a third archive or in a second tablet, whose items are returned instead of its own.
    """
    use_previous_release()
    fleet = Fleet()
    archive, remote = (fleet.add_node(name, is_archive=True) for name in ("archive", "remote"))
    boards = {name: archive.create_board() for name in BOARD_NAMES}
    source, other, target, following = boards.values()
    create = build_create(source, "1", {"title": "first"})
    if is_namesake_newer:
        archive.commit_operations(create)
    if namesake:
        archive.commit_operations(build_create(other, "1", {"title": "second"} | (namesake_fields or {})))
    for start, end in itertools.pairwise(NAMESAKE_PATHS[namesake]):
        archive.commit_operations(build_move(boards[start], "1", boards[end]))
    if not (loses_create or is_namesake_newer):
        archive.commit_operations(create)
    author = fleet.add_node("author", "--relay-budget", "0")
    author.change_replica_set(join=[source])
    sync_own_boards(author, archive)
    tablet = add_holder(fleet, "tablet", archive, target, following, options=("--relay-budget", "0"))
    complete_meeting(remote, archive)
    if translator == "mate":
        mate = add_holder(fleet, "mate", archive, target, following, options=("--relay-budget", "0"))
    if translator == "destroyed":
        third = fleet.add_node("third", is_archive=True)
        complete_meeting(third, archive)
        upgrade_nodes(third)
        use_previous_release()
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
        if translator in ("archive", "remote"):
            sync_own_boards(tablet, remote)
        upgrade_nodes(archive, remote, tablet)
    if has_write_off:
        tablet.sync_with(archive)
    if translator == "remote":
        sync_own_boards(tablet, remote)
    if translator == "mate":
        upgrade_nodes(mate)
        sync_own_boards(tablet, remote)
        sync_own_boards(mate, remote)
    if translator == "destroyed":
        relay = add_holder(fleet, "relay", remote, other, options=EXPIRY_OPTIONS)
        # The relay drops the move as aged history before it receives the operations.
        for day_count in (1, 10, 20):
            set_persistent_clocks(fleet, day_count * DAY_S)
            complete_meeting(relay, remote)
        sync_own_boards(tablet, remote)
        complete_meeting(relay, remote)
        relay.sync_with(third)
    if translator in ("destroyed", "mate"):
        if not has_write_off:
            complete_meeting(archive, remote)
        remote.kill()
        remote = mate if translator == "mate" else third
    if has_write_off:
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
