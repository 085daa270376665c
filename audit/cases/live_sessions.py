"""Joins and edits on live sessions, and on a slow link that two tablets share."""

import signal
import time

from fleet import Fleet, Node
from proxy import Proxy

from .support import (
    build_create,
    build_set,
    generate_text,
    register_case,
    require_equal_boards,
    share_board,
    wait_until,
)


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
