"""An archive's repairs, when its disk is replaced or its link to another archive is cut."""

from concurrent.futures import ThreadPoolExecutor

from fleet import Fleet, require

from .support import (
    back_up_node,
    build_create,
    build_move,
    build_set,
    generate_text,
    register_case,
    require_equal_boards,
    require_settled,
    share_board,
)

# An entry repairs at most 64 slots, and an archive divides a backlog of more than 48 entries.
CONFLICT_COUNT = 6_400
# A response on 2,048 archived entries or more hands over one share.
LONG_RESPONSE_ENTRY_COUNT = 2_100
SHARE_COUNT = 4


def replace_archive_after_shares(fleet: Fleet, is_emptied: bool) -> None:
    archive = fleet.add_node("archive", is_archive=True)
    first, second, editor, reader = map(fleet.add_node, ("first", "second", "editor", "reader"))
    custodians = [fleet.add_node(f"custodian{index}", "--relay-budget", "0") for index in range(SHARE_COUNT)]
    source, left, right = boards = [share_board(first, archive, second, editor, reader) for _ in range(3)]
    # The repairs touch no board of their custodians.
    other_board = share_board(first, archive, reader, *custodians)
    tasks = [f"task-{index}" for index in range(CONFLICT_COUNT)]
    first.commit(*(build_create(source, task) for task in tasks))
    for node in (first, second, editor):
        node.sync(archive, relay=False)
    first.commit(*(build_move(source, task, left) for task in tasks))
    second.commit(*(build_move(source, task, right) for task in tasks))
    editor.commit(*(build_set(source, task, note="concurrent") for task in tasks))
    edits = (build_set(other_board, "task", number=number) for number in range(LONG_RESPONSE_ENTRY_COUNT))
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(first.commit, edits))
    for node in (first, second):
        node.sync(archive, relay=False)
    # The backup has the repairs of the moves, most of them not yet handed over, and lacks those of the edits.
    backup = back_up_node(archive)
    editor.sync(archive, relay=False)

    for node in custodians:
        previous_count = archive.get_status()["unarchived_count"]
        node.sync(archive, relay=False)
        count = archive.get_status()["unarchived_count"]
        require(0 < count < previous_count, f"no share: unarchived_count {previous_count} became {count}")
        node.commit(build_create(other_board, node.name))
        node.restart()
    # The reader gets those shares trimmed and the others whole, and then writes after all of them.
    for _ in range(2):
        reader.sync(archive, relay=False)
    require_settled(archive)
    reader.commit(build_create(other_board, "after-repairs"))
    expected = {board: reader.read_items(board) for board in boards}
    notes = [
        items[task]["fields"].get("note") for items in expected.values() for task in tasks if task in items
    ]
    require(notes == ["concurrent"] * len(tasks), "repair: a task is lost, is duplicated or lacks its edit")
    tablets = [reader, *reversed(custodians), editor, second, first]
    for node in tablets:
        node.compact()

    if is_emptied:
        fleet.empty_disk(archive)
    else:
        archive.replace_directory(backup)
    joiner = fleet.add_node("joiner")
    joiner.join_boards(other_board, *boards)
    for node in [*tablets, joiner] * 3:
        node.sync(archive, relay=False)
    require_settled(*fleet.nodes)
    require_equal_boards(other_board, reader, archive, joiner, *custodians)
    for board in boards:
        require(reader.read_items(board) == expected[board], f"convergent: the refill changed {board}")
        require_equal_boards(board, reader, archive, joiner, first, second, editor)


@register_case
def check_repair_shares_after_empty_archive(fleet: Fleet) -> None:
    replace_archive_after_shares(fleet, is_emptied=True)


@register_case
def check_repair_shares_after_restored_archive(fleet: Fleet) -> None:
    replace_archive_after_shares(fleet, is_emptied=False)


@register_case
def check_repair_after_cut_replication(fleet: Fleet) -> None:
    """A response from the other archive that never ends must not keep repairs out of a tablet's catch-up."""
    archive, other_archive = (fleet.add_node(name, is_archive=True) for name in ("archive", "other-archive"))
    first, second = fleet.add_node("first"), fleet.add_node("second")
    source, left, right = boards = [share_board(other_archive, archive, first, second) for _ in range(3)]
    first.commit(build_create(source, "moved"))
    for node in (first, second):
        node.sync(archive)
    other_board = share_board(other_archive)
    for index in range(200):
        other_archive.commit(build_create(other_board, f"item-{index}", text=generate_text(8_000, index)))
    result = archive.meet(other_archive, round_trip_s=0.11, byte_limit=200_000)
    require(not result["complete"], f"the replication was not cut: {result}")
    for node, destination in ((first, left), (second, right)):
        node.commit(build_move(source, "moved", destination))
    for node in (first, second) * 2:
        node.sync(archive, relay=False)
    for node in (archive, first, second):
        count = sum("moved" in node.read_items(board) for board in boards)
        require(count == 1, f"repair: {node.name} shows the task on {count} boards after complete meetings")
