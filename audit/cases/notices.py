"""Write-offs and revocation."""

import contextlib
import subprocess
from functools import partial

from fleet import ApiError, Fleet, Node, require
from proxy import Proxy

from .support import (
    back_up_node,
    build_create,
    register_case,
    require_equal_boards,
    require_error,
    share_board,
    wait_until,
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
    tablet.restart()
    for node in (tablet, archive):
        require_error("peer_rejected", f"{node.name} dials a revoked device", partial(node.meet, lost))
        with contextlib.suppress(ApiError):
            lost.meet(node)
    tablet.sync(archive)
    require(set(archive.read_items(board)) == {"task", "before", "secret"}, "the archive has the wrong items")
    require("secret" not in lost.read_items(board), "a revoked device received a later transaction")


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
