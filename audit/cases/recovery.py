"""Devices whose disk was damaged, restored or emptied."""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from fleet import Fleet, NodeUnavailable, require
from proxy import Proxy

from .support import (
    KIB,
    back_up_node,
    build_add,
    build_create,
    build_supply,
    generate_text,
    register_case,
    require_equal_boards,
    require_error,
    share_board,
    wait_until,
)

# A save point is due after this many entries on 40 boards.
SAVE_POINT_ENTRY_COUNT = 11_000
# A node records its first milestone 5 s after its start.
MILESTONE_DELAY_S = 7


@register_case
def check_states_after_rebuild(fleet: Fleet) -> None:
    """A transaction that no peer has is `saved`, also after a rebuild."""
    tablet = fleet.add_node("tablet")
    operation = build_create(tablet.create_board(), "task")
    transaction_id = tablet.commit(operation, request_id="request")
    tablet.stop(signal.SIGTERM)
    (tablet.directory / "store" / "store.db").write_bytes(b"damaged")
    tablet.start()
    require(tablet.commit(operation, request_id="request") == transaction_id, "the request_id was forgotten")
    state, count = tablet.get_transaction_state(transaction_id), tablet.get_status()["unforwarded_count"]
    require(
        (state, count) == ("saved", 1),
        f"a tablet that met nobody has state {state}, unforwarded_count {count}",
    )


@register_case
def check_cursor_after_restore(fleet: Fleet) -> None:
    """A cursor from a history that a restore discarded must not name a state of the new one."""
    tablet = fleet.add_node("tablet")
    board = share_board(tablet)
    backup = back_up_node(tablet)
    tablet.commit(build_create(board, "discarded"))
    cursor = tablet.call("POST", "/v1/read", {})["cursor"]
    tablet.replace_directory(backup)
    for item in ("first", "second"):
        tablet.commit(build_create(board, item))
    require_error("cursor_expired", "a discarded cursor", partial(tablet.list_changes, cursor))


@register_case
def check_empty_archive(fleet: Fleet) -> None:
    """An emptied archive is refilled by the author, and then corrects a joiner that it served too early."""
    archive = fleet.add_node("archive", is_archive=True)
    author, holder, joiner = (fleet.add_node(name) for name in ("author", "holder", "joiner"))
    board = share_board(author, archive, holder)
    holder.compact()
    fleet.empty_disk(archive)
    holder.sync(archive)
    joiner.join_boards(board)
    joiner.sync(archive)
    for node in (author, joiner):
        node.sync(archive)
    require_equal_boards(board, holder, archive, joiner)


@register_case
def check_missing_board_on_archive(fleet: Fleet) -> None:
    """An archive's replica set has every board, so one that it lost with its database is joining."""
    archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
    board = share_board(author)
    author.sync(archive)
    archive.stop(signal.SIGTERM)
    (archive.directory / "store" / "store.db").write_bytes(b"damaged")
    archive.start()
    require_error("board_joining", "a read after a rebuild", partial(archive.read_items, board))
    commit_item = partial(archive.commit, build_create(board, "later"))
    require_error("board_joining", "a write after a rebuild", commit_item)
    author.sync(archive)
    commit_item()


@register_case
def check_eviction_during_refill(fleet: Fleet) -> None:
    """A tablet evicts entries that its running response to an emptied archive has not read yet."""
    archive = fleet.add_node("archive", is_archive=True)
    tablet, other = fleet.add_node("tablet"), fleet.add_node("other")
    board = share_board(tablet, archive, other)

    def upload_items(indexes: range) -> None:
        for index in indexes:
            tablet.commit(build_create(board, f"item-{index}", text=generate_text(20 * KIB, index)))
        tablet.sync(archive)

    upload_items(range(100))
    tablet.restart()
    time.sleep(MILESTONE_DELAY_S)
    other.commit(build_create(board, "evicted"))
    other.sync(tablet)
    # More than one batch of 4 MiB follows the milestone.
    upload_items(range(100, 350))
    fleet.empty_disk(archive)
    proxy = Proxy(lambda: archive.listen_address, bytes_per_s=100_000)
    with ThreadPoolExecutor() as executor:
        meeting = executor.submit(tablet.call, "POST", "/v1/sync", {"address": proxy.address})
        wait_until("the refill starts", lambda: archive.get_status()["totals"]["entries_received"])
        tablet.compact()
        proxy.bytes_per_s = float("inf")
    require(meeting.result()["complete"], f"the refill is incomplete: {meeting.result()}")
    other.sync(archive)
    require_equal_boards(board, tablet, archive)


@register_case
def check_crash_during_save_point(fleet: Fleet) -> None:
    """Large boards are saved in parts between commits, and the node is killed ever later in that work."""
    node = fleet.add_node("tablet")
    boards = [node.create_board() for _ in range(40)]
    for index, board in enumerate(boards):
        node.commit(build_supply(board), build_create(board, "large", text=generate_text(255 * KIB, index)))

    def commit_addition(index: int) -> None:
        node.commit(*map(build_add, boards), request_id=str(index))

    def commit_until_stopped(index: int) -> int:
        with contextlib.suppress(NodeUnavailable):
            while True:
                commit_addition(index)
                index += 1
        return index

    with ThreadPoolExecutor(8) as executor:
        count = len(list(executor.map(commit_addition, range(SAVE_POINT_ENTRY_COUNT))))
        for delay_ms in (2, 4, 8, 16, 32, 64, 128, 256):
            compaction = executor.submit(node.compact)
            interrupted = executor.submit(commit_until_stopped, count)
            time.sleep(delay_ms / 1_000)
            node.stop()
            with contextlib.suppress(NodeUnavailable):
                compaction.result()
            count = interrupted.result() + 1
            node.start()
            commit_addition(count - 1)
            actual = {node.read_items(board)["supply"]["counters"]["count"] for board in boards}
            require(actual == {count}, f"saved: the boards have the counts {actual}, expected {count}")
