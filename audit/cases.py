"""Scripted cases, for the promises that a random run cannot reach or judge."""

import contextlib
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from fleet import ApiError, Fleet, Node, Violation, require
from proxy import Proxy

CASES: dict[str, Callable[[Fleet], None]] = {}
# These take up to a minute each, so the quick mode omits them.
SLOW_CASES = {"join-beside-leader", "shared-slow-link", "merged-item-above-frame-limit"}
KIB = 1_024
# Ten seconds of a satellite link.
WINDOW_BYTES = 200_000


def register_case(case: Callable[[Fleet], None]) -> Callable[[Fleet], None]:
    CASES[case.__name__.removeprefix("check_").replace("_", "-")] = case
    return case


def build_create(board: str, item: str, **fields: object) -> dict[str, Any]:
    return {"op": "create", "board": board, "item": item, "fields": fields}


def build_set(board: str, item: str, **fields: object) -> dict[str, Any]:
    return {"op": "set", "board": board, "item": item, "fields": fields}


def generate_text(length: int, seed: int) -> str:
    return random.Random(seed).randbytes(length // 2).hex()


def share_board(owner: Node, *peers: Node) -> str:
    board = owner.create_board()
    owner.commit(build_create(board, "task"))
    for peer in peers:
        peer.join_boards(board)
        peer.sync(owner)
    return board


def back_up_node(node: Node) -> Path:
    node.stop()
    path = Path(shutil.copytree(node.directory, node.directory.with_suffix(".backup")))
    node.start()
    return path


def require_equal_boards(board: str, reference: Node, *nodes: Node) -> None:
    expected = reference.read_items(board)
    for node in nodes:
        actual = node.read_items(board)
        differing = sorted(item for item in actual | expected if actual.get(item) != expected.get(item))
        require(not differing, f"convergent: {node.name} and {reference.name} differ in {differing[:5]}")


def require_error(code: str, description: str, action: Callable[[], object]) -> None:
    try:
        action()
    except ApiError as error:
        require(error.code == code, f"{description}: got {error}, expected {code}")
    else:
        raise Violation(f"{description}: succeeded, expected {code}")


def wait_until(description: str, condition: Callable[[], object], timeout_s: int = 60) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        require(time.monotonic() < deadline, f"not within {timeout_s} s: {description}")
        time.sleep(0.1)


def sync_in_windows(node: Node, peer: Node, between: Callable[[int], object] = lambda _: None) -> None:
    """Short meetings on a slow link, until one completes. `between` runs after each of the others."""
    for index in range(40):
        if node.meet(peer, relay=False, round_trip_s=0.11, byte_limit=WINDOW_BYTES)["complete"]:
            return
        between(index)
    raise Violation(
        f"progress: {node.name} and {peer.name} are not done after 40 windows of {WINDOW_BYTES} B"
    )


def lose_transaction(fleet: Fleet) -> tuple[str, Node, Node, Node]:
    """Destroys every whole copy of an entry that two tablets show, and writes it off at the archive."""
    archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
    first, second = (fleet.add_node(name, "--relay-budget", "0") for name in ("first", "second"))
    board, other_board = share_board(author, archive, first, second), share_board(author, archive)
    backup = back_up_node(archive)
    lost_id = author.commit(build_create(board, "lost"), build_create(other_board, "lost-too"))
    for node in (author, first, second):
        node.sync(archive, relay=False)
    author.stop()
    archive.replace_directory(backup)
    first.commit(build_create(board, "dependent"))
    first.sync(archive)
    missing = [blocked["missing"] for blocked in archive.get_status()["blocked"]]
    require(missing == [lost_id], f"status names {missing} as missing, expected {lost_id}")
    fleet.run_command("write-off", lost_id, "--yes", "--data-dir", str(archive.directory))
    first.sync(archive)
    require(
        set(archive.read_items(board)) == {"task", "dependent"}, "the write-off did not unblock the archive"
    )
    return board, archive, first, second


@register_case
def check_write_off(fleet: Fleet) -> None:
    board, archive, first, second = lose_transaction(fleet)
    second.commit(build_create(board, "offline"))
    for node, peer in [(second, first), (second, archive), (first, archive)] * 2:
        node.sync(peer)
    require("offline" in archive.read_items(board), "saved: an edit from before the notice is lost")
    require_equal_boards(board, archive, first, second)


@register_case
def check_join_after_write_off(fleet: Fleet) -> None:
    """The joiner has acted on the notice. The holder still shows the lost entry."""
    board, archive, _, holder = lose_transaction(fleet)
    joiner = fleet.add_node("joiner")
    share_board(joiner, archive)
    joiner.sync(archive)
    joiner.join_boards(board)
    for node, peer in [(joiner, holder), (holder, archive), (joiner, archive)] * 2:
        node.sync(peer)
    require_equal_boards(board, archive, holder, joiner)


@register_case
def check_gateway_after_write_off(fleet: Fleet) -> None:
    _, archive, _, _ = lose_transaction(fleet)
    gateway = fleet.add_node("gateway")
    for _ in range(3):
        gateway.sync(archive)
    require(not gateway.get_status()["needs_snapshots"], "a gateway without boards needs snapshots forever")


@register_case
def check_author_after_write_off(fleet: Fleet) -> None:
    """The author of the written-off entry was only offline, and has written more."""
    board, archive, first, _ = lose_transaction(fleet)
    author = next(node for node in fleet.nodes if node.name == "author")
    author.start()
    author.commit(build_create(board, "later"))
    for node, peer in [(author, first), (author, archive), (first, archive)] * 2:
        node.sync(peer)
    require("later" in archive.read_items(board), "saved: the author's later edit is lost")
    require_equal_boards(board, archive, author, first)


@register_case
def check_mistyped_write_off(fleet: Fleet) -> None:
    """A write-off of a sequence number that does not exist is refused, or else does no lasting harm."""
    archive, holder, joiner = (
        fleet.add_node("archive", is_archive=True),
        fleet.add_node("holder"),
        fleet.add_node("joiner"),
    )
    board = share_board(holder, archive)
    mistyped_id = holder.commit(build_create(board, "item")) + "0"
    with contextlib.suppress(subprocess.CalledProcessError):
        fleet.run_command("write-off", mistyped_id, "--yes", "--data-dir", str(archive.directory))
    for _ in range(3):
        holder.sync(archive)
    joiner.join_boards(board)
    joiner.sync(holder)
    problems = holder.get_status()["needs_snapshots"], joiner.get_status()["joining_board_count"]
    require(
        not any(problems), f"(the holder's needs_snapshots, the joiner's joining_board_count) is {problems}"
    )


@register_case
def check_revocation(fleet: Fleet) -> None:
    archive, tablet, lost = (
        fleet.add_node("archive", is_archive=True),
        fleet.add_node("tablet"),
        fleet.add_node("lost"),
    )
    board = share_board(lost, archive, tablet)
    lost.commit(build_create(board, "before"))
    proxy = Proxy(lambda: tablet.listen_address)
    lost.call("PATCH", "/v1/peers", {"add": [{"address": proxy.address}]})
    wait_until("the live edit arrives", lambda: "before" in tablet.read_items(board))
    fleet.run_command("revoke", "lost", "--yes", "--data-dir", str(archive.directory))
    tablet.sync(archive)
    wait_until("the revoked session ends", lambda: not tablet.call("GET", "/v1/sessions")["sessions"])
    lost.commit(build_create(board, "after"))
    tablet.commit(build_create(board, "secret"))
    tablet.stop()
    tablet.start()
    for node in (tablet, archive):
        require_error("peer_rejected", f"{node.name} dials a revoked device", partial(node.meet, lost))
        with contextlib.suppress(ApiError):
            lost.meet(node)
    tablet.sync(archive)
    require(set(archive.read_items(board)) == {"task", "before", "secret"}, "the archive has the wrong items")
    require("secret" not in lost.read_items(board), "a revoked device received a later transaction")


@register_case
def check_limits(fleet: Fleet) -> None:
    """Each limit is accepted and replicated, and one more is refused without effect."""
    node, archive = fleet.add_node("tablet"), fleet.add_node("archive", is_archive=True)
    boards = [node.create_board() for _ in range(257)]
    board = boards[0]
    builders: dict[str, tuple[int, Callable[[int], list[Any]]]] = {
        "item id": (256, lambda size: [build_create(board, "i" * size)]),
        "field name": (256, lambda size: [build_create(board, "name", **{"f" * size: 1})]),
        "text": (256 * KIB, lambda size: [build_create(board, "text", text="t" * size)]),
        "fields": (1_024, lambda size: [build_create(board, "fields", **{f"f{n}": n for n in range(size)})]),
        "operations": (10_000, lambda size: [build_create(board, f"item-{n}") for n in range(size)]),
        "boards": (256, lambda size: [build_create(name, f"on-{name}") for name in boards[:size]]),
    }
    for name, (limit, build_operations) in builders.items():
        before = node.read_items(board)
        require_error(
            "limit_exceeded", f"{name} {limit + 1}", partial(node.commit, *build_operations(limit + 1))
        )
        require(node.read_items(board) == before, f"the refused {name} {limit + 1} had an effect")
        node.commit(*build_operations(limit))
    values = {
        "low": -(2**63),
        "high": 2**64 - 1,
        "tiny": 5e-324,
        "inexact": 0.1 + 0.2,
        "text": "\0\U0001f525",
    }
    node.commit(build_create(board, "values", **values))
    node.sync(archive)
    require(archive.read_items(board)["values"]["fields"] == values, "a value changed on its way")
    require_equal_boards(board, node, archive)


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
        receiver.stop()
        receiver.start()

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


def connect_camp(fleet: Fleet) -> tuple[Node, Node, list[Node], list[str]]:
    """Two tablets share a camp. The first leads, and downloads a relay backlog of over three minutes."""
    archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
    tablets = [fleet.add_node("first"), fleet.add_node("second", "--relay-budget", "0")]
    boards = [share_board(archive, tablet, author) for tablet in tablets]
    foreign_board = share_board(author)
    for number in range(1_000):
        author.commit(build_create(foreign_board, f"item-{number}", text=generate_text(8_000, number)))
    author.sync(archive)
    links = [(tablet, Proxy(lambda: archive.listen_address, 0.3, 20_000)) for tablet in tablets]
    for tablet, proxy in [(tablets[1], Proxy(lambda: tablets[0].listen_address)), *links]:
        tablet.call("PATCH", "/v1/peers", {"add": [{"address": proxy.address}]})
    time.sleep(3)
    return archive, author, tablets, boards


@register_case
def check_join_beside_leader(fleet: Fleet) -> None:
    archive, _, tablets, _ = connect_camp(fleet)
    tablets[1].join_boards(share_board(archive))
    # No latency is promised. The join must not wait for the whole backlog.
    wait_until("the follower's join", lambda: not tablets[1].get_status()["joining_board_count"], 120)


@register_case
def check_shared_slow_link(fleet: Fleet) -> None:
    archive, author, tablets, boards = connect_camp(fleet)

    def exchange_edits(tablet: Node, board: str, label: str) -> None:
        # More than one push holds, so the tablet must make a request.
        for number in range(100):
            author.commit(build_set(board, "task", label=label, number=number))
        author.sync(archive)
        tablet.commit(build_create(board, label))
        expected = {"label": label, "number": 99}
        wait_until(f"{label}: download", lambda: tablet.read_items(board)["task"]["fields"] == expected)
        wait_until(f"{label}: upload", lambda: label in archive.read_items(board))

    for tablet, board in zip(tablets, boards, strict=True):
        exchange_edits(tablet, board, f"{tablet.name} beside a backlog")
    assert tablets[0].process
    tablets[0].process.send_signal(signal.SIGSTOP)
    exchange_edits(tablets[1], boards[1], "second beside a paused leader")


@register_case
def check_rejoin_on_live_session(fleet: Fleet) -> None:
    """Twice in one live session, an archive must replace a snapshot that came from a stale holder."""
    archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
    holder, joiner = fleet.add_node("holder"), fleet.add_node("joiner", "--relay-budget", "0")
    board, own_board = share_board(author, archive, holder), share_board(author, archive, joiner)
    author.commit(build_create(board, "new"), build_create(own_board, "new-too"))
    for node in (author, joiner):
        node.sync(archive, relay=False)
    for node in (archive, joiner):
        node.compact()
    proxy = Proxy(lambda: archive.listen_address)
    joiner.call("POST", "/v1/sync", {"address": proxy.address, "live": True})
    assert archive.process
    for number in (1, 2):
        archive.process.send_signal(signal.SIGSTOP)
        joiner.join_boards(board)
        joiner.sync(holder)
        archive.process.send_signal(signal.SIGCONT)
        wait_until(f"join {number}", lambda: not joiner.get_status()["joining_board_count"])
        require_equal_boards(board, archive, joiner)
        joiner.call("PATCH", "/v1/replica-set", {"leave": [board]})
        joiner.compact()


@register_case
def check_concurrent_request_id(fleet: Fleet) -> None:
    tablet = fleet.add_node("tablet")
    board = tablet.create_board()
    tablet.commit({"op": "create", "board": board, "item": "supply", "counters": {"count": 0}})
    operation = {"op": "add", "board": board, "item": "supply", "counter": "count", "delta": 1}
    with ThreadPoolExecutor(16) as executor:
        ids = set(
            executor.map(lambda index: tablet.commit(operation, request_id=str(index // 16)), range(800))
        )
    count = tablet.read_items(board)["supply"]["counters"]["count"]
    require(len(ids) == count == 50, f"50 request ids gave {len(ids)} transaction ids and the count {count}")


@register_case
def check_rejoin_after_write_off(fleet: Fleet) -> None:
    """A tablet keeps the snapshot of a board that it left, which has the lost entry, and rejoins later."""
    board, archive, rebased, tablet = lose_transaction(fleet)
    share_board(tablet)
    tablet.call("PATCH", "/v1/replica-set", {"leave": [board]})
    tablet.sync(archive)
    tablet.join_boards(board)
    for _ in range(3):
        tablet.sync(archive)
    require_equal_boards(board, archive, rebased, tablet)


def move_merged_task(fleet: Fleet, write_count: int) -> tuple[Node, Node, str, str]:
    """Concurrent writes of 500 KiB each merge into one task, and a concurrent move makes it need a repair."""
    archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
    board, destination = share_board(tablet, archive), share_board(tablet, archive)
    tablet.commit(build_create(board, "wide"))
    tablet.sync(archive)
    backup = back_up_node(tablet)
    alphabet = [chr(code) for code in range(1, 128)]
    for number in range(write_count):
        texts = ("".join(random.Random(number * 2 + n).choices(alphabet, k=250 * KIB)) for n in range(2))
        tablet.commit(build_set(board, "wide", **{f"f{number}-{n}": text for n, text in enumerate(texts)}))
        tablet.sync(archive, relay=False)
        tablet.replace_directory(backup)
    tablet.commit({"op": "move", "board": board, "item": "wide", "to": destination})
    tablet.sync(archive)
    archive.commit(build_create(destination, "later"))
    tablet.sync(archive)
    require_equal_boards(destination, archive, tablet)
    return archive, tablet, board, destination


@register_case
def check_merged_item_within_limit(fleet: Fleet) -> None:
    """Below 8 MiB over its two boards, the task is repaired, and its boards can be joined."""
    archive, _, board, destination = move_merged_task(fleet, 8)
    joiner = fleet.add_node("joiner")
    joiner.join_boards(board, destination)
    joiner.sync(archive)
    field_count = len(joiner.read_items(destination)["wide"]["fields"])
    require(field_count == 16, f"the moved task has {field_count} fields, expected 16")


@register_case
def check_merged_item_above_frame_limit(fleet: Fleet) -> None:
    """A task of 22 MB is not repaired, and must not stop the sync of its holders."""
    move_merged_task(fleet, 44)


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
def check_extreme_clock(fleet: Fleet) -> None:
    """A huge clock offset is refused at the start, or else later edits still win."""
    tablet = fleet.add_node("tablet")
    try:
        wrong = fleet.add_node("wrong", "--clock-offset-s", str(2**63 - 1))
    except Violation as error:
        require("clock" in str(error), str(error))
        return
    board = share_board(wrong, tablet)
    for value in range(70_000, 0, -1_000):
        tablet.commit(build_set(board, "task", value=value))
        actual = tablet.read_items(board)["task"]["fields"]["value"]
        require(actual == value, f"causal: an acknowledged set of {value} shows {actual}")


@register_case
def check_order_after_clock_correction(fleet: Fleet) -> None:
    """After a wrong clock is corrected and the fleet has synced, the later concurrent edit wins."""
    wrong, other = fleet.add_node("wrong", "--clock-offset-s", str(365 * 86_400)), fleet.add_node("other")
    board = share_board(wrong, other)
    wrong.set_clock(-int(time.time()))
    wrong.commit(build_set(board, "task", status="closed"))
    wrong.set_clock(0)
    wrong.sync(other)
    for node in (other, wrong):
        time.sleep(3)
        node.commit(build_set(board, "task", status=node.name))
    wrong.sync(other)
    status = other.read_items(board)["task"]["fields"]["status"]
    require(status == "wrong", f"the edit of {status!r} beat a concurrent edit that was made 3 s later")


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
def check_archive_lists_new_board(fleet: Fleet) -> None:
    """A board that an archive learns of through its first entry is announced in the change stream."""
    archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
    cursor = archive.call("POST", "/v1/read", {})["cursor"]
    board = share_board(tablet)
    tablet.sync(archive)
    replaced = [name for event in archive.list_changes(cursor) for name in event["replaced_boards"]]
    require(replaced == [board], f"change stream: replaced_boards are {replaced}, expected {[board]}")
