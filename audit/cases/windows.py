"""Large transactions and snapshots that need several short meetings."""

from collections.abc import Callable
from functools import partial

from fleet import Fleet, Node, Violation, require

from .support import (
    KIB,
    build_create,
    build_set,
    generate_text,
    register_case,
    require_equal_boards,
    share_board,
)

# Ten seconds of a satellite link.
WINDOW_BYTES = 200_000


def sync_in_windows(node: Node, peer: Node, between: Callable[[int], object] = lambda _: None) -> None:
    """Short meetings on a slow link, until one completes. `between` runs after each of the others."""
    for index in range(40):
        if node.meet(peer, relay=False, round_trip_s=0.11, byte_limit=WINDOW_BYTES)["complete"]:
            return
        between(index)
    raise Violation(
        f"progress: {node.name} and {peer.name} are not done after 40 windows of {WINDOW_BYTES} B"
    )


@register_case
def check_large_transaction(fleet: Fleet) -> None:
    """Almost 1 MiB goes up, down and into a snapshot in short windows, with restarts between them."""
    archive = fleet.add_node("archive", is_archive=True)
    author, holder, joiner = (fleet.add_node(name) for name in ("author", "holder", "joiner"))
    board = share_board(author, archive, holder)
    author.commit(*(build_create(board, f"large-{n}", text=generate_text(255 * KIB, n)) for n in range(4)))
    author.commit(build_create(board, "small"))
    joiner.join_boards(board)

    def restart_receiver(receiver: Node, _: int) -> None:
        receiver.restart()

    for node, receiver in ((author, archive), (holder, holder), (joiner, joiner)):
        sync_in_windows(node, archive, partial(restart_receiver, receiver))
    require_equal_boards(board, author, archive, holder, joiner)


@register_case
def check_large_item_join(fleet: Fleet) -> None:
    """One item is larger than a window, and its author edits another board between the windows."""
    archive, author, joiner = (
        fleet.add_node("archive", is_archive=True),
        fleet.add_node("author"),
        fleet.add_node("joiner"),
    )
    board, other_board = share_board(author, archive), share_board(author, archive)
    author.commit(
        build_create(board, "large", first=generate_text(255 * KIB, 1), second=generate_text(255 * KIB, 2))
    )
    author.sync(archive)
    joiner.join_boards(board)

    def edit_board(index: int) -> None:
        author.commit(build_set(other_board, "task", number=index))
        author.sync(archive)

    sync_in_windows(joiner, archive, edit_board)
    require_equal_boards(board, archive, joiner)


def transfer_snapshots(fleet: Fleet, is_join: bool, is_stale: bool) -> None:
    """Large snapshots travel in short windows, while the tablet and the archive keep writing."""
    archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
    boards = [share_board(archive, *([] if is_join and index else [tablet])) for index in range(3)]
    for number in range(150):
        archive.commit(build_create(boards[number % 3], f"item-{number}", text=generate_text(10_000, number)))
    fleet.add_node("second-archive", is_archive=True).sync(archive)
    if is_stale:
        archive.compact()
    tablet.join_boards(*boards)

    def write_on_both(index: int) -> None:
        for node, written in ((archive, boards), (tablet, boards[:1] if is_join else boards)):
            node.commit(*(build_create(board, f"{node.name}-{index}-{board}") for board in written))
        shown = tablet.call("POST", "/v1/read", {})["boards"].values()
        counts = {sum(item.startswith("archive") for item in board["items"]) for board in shown}
        require(len(counts) == 1, f"atomic: the boards show {counts} of the archive's transactions")

    sync_in_windows(tablet, archive, write_on_both)
    tablet.sync(archive)
    for board in boards:
        require_equal_boards(board, archive, tablet)


@register_case
def check_rebase_in_windows(fleet: Fleet) -> None:
    transfer_snapshots(fleet, is_join=False, is_stale=True)


@register_case
def check_join_in_windows(fleet: Fleet) -> None:
    transfer_snapshots(fleet, is_join=True, is_stale=False)


@register_case
def check_stale_join_in_windows(fleet: Fleet) -> None:
    transfer_snapshots(fleet, is_join=True, is_stale=True)
