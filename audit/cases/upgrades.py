"""A fleet that starts on the previous release."""

from contextlib import suppress

from faults import write_filler
from fleet import RELEASE_0_4, ApiError, Fleet, Node, Violation, require

from .support import (
    KIB,
    build_create,
    build_move,
    build_set,
    create_large_items,
    generate_text,
    register_case,
    require_equal_boards,
    require_settled,
    share_board,
)
from .windows import WINDOW_BYTES, sync_in_windows


def require_version_refusal(node: Node, peer: Node) -> None:
    try:
        result = node.meet(peer)
    except ApiError as error:
        is_clear = error.code == "peer_rejected" and "protocol" in str(error) and "upgrade" in str(error)
        require(is_clear, f"upgrade: the refusal does not name its cause: {error}")
    else:
        raise Violation(f"upgrade: {node.name} met {peer.name} with {result}, expected peer_rejected")


@register_case
def check_previous_protocol(fleet: Fleet) -> None:
    """Both releases refuse each other, keep writing, and lose nothing."""
    archive = fleet.add_node("archive", is_archive=True)
    early, late = fleet.add_node("early"), fleet.add_node("late")
    board = share_board(archive, early, late)
    assert fleet.upgrade_binary
    for node in (archive, early):
        node.binary = fleet.upgrade_binary
        node.restart()
        for client, server in ((node, late), (late, node)):
            require_version_refusal(client, server)
            client.commit(build_create(board, f"{client.name}-{server.name}"))
    expected = {item for node in fleet.nodes for item in node.read_items(board)}
    fleet.upgrade_nodes(fleet.upgrade_binary)
    for node in (early, late, early):
        node.sync(archive)
    require(set(archive.read_items(board)) == expected, "saved: the archive lacks a transaction")
    require_equal_boards(board, archive, early, late)
    require_settled(*fleet.nodes)


@register_case
def check_upgrade_during_transfers(fleet: Fleet) -> None:
    """The previous release leaves parts of a large upload, a large download and a snapshot on disk."""
    archive = fleet.add_node("archive", is_archive=True)
    uploader, downloader, joiner = tablets = list(map(fleet.add_node, ("uploader", "downloader", "joiner")))
    boards = [share_board(archive, node) for node in (uploader, downloader)] + [share_board(archive)]
    for node, board in ((uploader, boards[0]), (archive, boards[1])):
        texts = [generate_text(255 * KIB, seed) for seed in range(4)]
        node.commit(*(build_create(board, f"large-{index}", text=text) for index, text in enumerate(texts)))
    create_large_items(archive, boards[2], range(200))
    fleet.add_node("other-archive", is_archive=True).sync_directly(archive)
    joiner.join_boards(boards[2])
    for node in tablets:
        result = node.meet(archive, relay=False, round_trip_s=0.11, byte_limit=WINDOW_BYTES)
        require(not result["complete"], f"the meeting of {node.name} was not cut: {result}")
    assert fleet.upgrade_binary
    fleet.upgrade_nodes(fleet.upgrade_binary)
    for node, board in zip(tablets, boards, strict=True):
        sync_in_windows(node, archive)
        require_equal_boards(board, archive, node)
    require_settled(*tablets)


@register_case
def check_upgraded_tasks(fleet: Fleet) -> None:
    """The first read after the upgrade has every stranded edit, and two equal tasks with one id both stay."""
    mover, editor, holder, reader = map(fleet.add_node, ("mover", "editor", "holder", "reader"))
    source, destination = (share_board(mover, editor, holder) for _ in range(2))
    twin_boards = [mover.create_board() for _ in range(2)]
    items = [f"item-{index}" for index in range(5_000)]
    mover.commit(*(build_create(source, item) for item in items))
    mover.commit(*(build_create(board, "twin") for board in (source, destination)))
    mover.commit(build_move(source, "twin", twin_boards[0]), build_move(destination, "twin", twin_boards[1]))
    reader.join_boards(*twin_boards)
    for node in (editor, reader):
        node.sync(mover)
    mover.commit(*(build_move(source, item, destination) for item in items))
    editor.commit(*(build_set(source, item, status="done") for item in items))
    mover.stop()
    holder.sync(editor)
    editor.stop()
    mover.start()
    courier = fleet.add_node("courier")
    courier.sync(mover)
    holder.sync(courier)
    assert fleet.upgrade_binary
    require(not holder.read_items(destination)[items[0]]["fields"], "set-up: the edits are not stranded")
    holder.binary = fleet.upgrade_binary
    holder.restart()
    shown = holder.read_items(destination)
    stale = [item for item in items if shown[item]["fields"] != {"status": "done"}]
    require(not stale, f"overwritten: the first read lacks the edits of {stale[:5]}")
    fleet.upgrade_nodes(fleet.upgrade_binary)
    archive = fleet.add_node("archive", is_archive=True)
    for node in (mover, reader, reader):
        node.sync(archive)
    for board in twin_boards:
        require("twin" in reader.read_items(board), f"one copy: the task on {board} is not shown")


@register_case
def check_upgrade_on_full_disk(fleet: Fleet) -> None:
    """The first start cannot store its repairs. It still shows the stranded edit, and knows its requests."""
    disk = fleet.mount_disk("holder")
    mover, editor, courier = map(fleet.add_node, ("mover", "editor", "courier"))
    holder = fleet.add_node("holder", parent=disk)
    source, destination = (share_board(mover, editor, holder) for _ in range(2))
    creation = build_create(source, "own")
    transaction_id = holder.commit(creation, request_id="first")
    mover.commit(build_create(source, "moved"))
    editor.sync(mover)
    mover.commit(build_move(source, "moved", destination))
    editor.commit(build_set(source, "moved", status="done"))
    for node, peer in ((holder, editor), (courier, mover), (holder, courier)):
        node.sync(peer)
    if holder.get_release() < RELEASE_0_4:
        require(not holder.read_items(destination)["moved"]["fields"], "set-up: the edit is not stranded")
    write_filler(disk / "filler")
    with suppress(ApiError):
        for index in range(1_000):
            holder.commit(build_create(source, f"large-{index}", text=generate_text(100 * KIB, index)))
    holder.stop()
    write_filler(disk / "second-filler")
    assert fleet.upgrade_binary
    holder.binary = fleet.upgrade_binary
    holder.start()

    def require_edit(situation: str) -> None:
        fields = holder.read_items(destination)["moved"]["fields"]
        require(fields == {"status": "done"}, f"overwritten: the task has {fields} {situation}")
        actual = holder.commit(creation, request_id="first")
        require(actual == transaction_id, f"request_id: returned {actual} {situation}")

    require_edit("on the full disk")
    (disk / "filler").unlink()
    holder.commit(build_create(source, "later"))
    require_edit("after space was freed")
    holder.restart()
    require_edit("after a restart")


@register_case
def check_upgraded_task_with_reused_id(fleet: Fleet) -> None:
    """Of four concurrent moves of one task, three go to boards that once had another item with its id."""
    archive = fleet.add_node("archive", is_archive=True)
    movers = [fleet.add_node(f"mover{index}") for index in range(4)]
    source, intermediate, *destinations = (share_board(archive, *movers) for _ in range(6))
    for board in destinations[:3]:
        archive.commit(build_create(board, "1", title="deleted"))
        archive.commit({"op": "delete", "board": board, "item": "1"})
    archive.commit(build_create(source, "1", title="moved"))
    for node in movers:
        node.sync(archive)
    assert fleet.upgrade_binary
    fleet.upgrade_nodes(fleet.upgrade_binary)
    movers[0].commit(build_move(source, "1", intermediate))
    for node, board in zip(movers, destinations, strict=True):
        origin = intermediate if node is movers[0] else source
        node.commit(build_move(origin, "1", board), build_set(board, "1", **{node.name: True}))
    for node in movers * 3:
        node.sync(archive)
    expected = [{"title": "moved", **{node.name: True for node in movers}}]
    for node in fleet.nodes:
        boards = [node.read_items(board) for board in (source, intermediate, *destinations)]
        actual = [item["fields"] for items in boards for name, item in items.items() if name != "task"]
        require(actual == expected, f"one copy: {node.name} shows {actual}, expected {expected}")
