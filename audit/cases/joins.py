"""Joins that overlap a catch-up on the active boards, and joins through relays."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from fleet import Fleet, Node, require
from proxy import Proxy

from .support import (
    build_create,
    create_large_items,
    register_case,
    require_equal_boards,
    require_settled,
    share_board,
    wait_until,
)

MAX_JOIN_HOP_COUNT = 16
MAX_JOIN_REQUEST_COUNT = 128


def require_joined(node: Node, description: str) -> None:
    require(not node.get_status()["joining_board_count"], f"joins: the board is joining after {description}")


def join_beside_catch_up(fleet: Fleet, is_stalled: bool) -> None:
    """A complete meeting with a holder activates a board, although another session is within a catch-up."""
    archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
    holder, joiner = fleet.add_node("holder", "--no-relay-on-accept"), fleet.add_node("joiner")
    own_board, board = share_board(author, archive, joiner), share_board(author, archive, holder)
    create_large_items(author, board, range(200, 300))
    for node in (author, holder, joiner):
        node.sync(archive, relay=False)
    create_large_items(author, own_board, range(200))
    author.sync(archive)
    proxy = Proxy(lambda: archive.listen_address, 0.11, 20_000)
    with ThreadPoolExecutor() as executor, closing(proxy):
        catch_up = executor.submit(joiner.dial_address, proxy.address, relay=False)
        wait_until("the first step", lambda: len(joiner.read_items(own_board)) > 1)
        if is_stalled:
            proxy.forwarding_event.clear()
        joiner.join_boards(board)
        # The snapshot takes longer than one step of the catch-up.
        result = joiner.dial_address(Proxy(lambda: holder.listen_address, 0, 80_000).address, relay=False)
        require(result["complete"], f"the meeting with the holder is incomplete: {result}")
        require_joined(joiner, "a complete meeting with its holder")
        proxy.bytes_per_s = float("inf")
        proxy.forwarding_event.set()
        require(catch_up.result()["complete"], f"the catch-up is incomplete: {catch_up.result()}")
    for name in (own_board, board):
        require_equal_boards(name, archive, joiner)


@register_case
def check_join_beside_stalled_catch_up(fleet: Fleet) -> None:
    join_beside_catch_up(fleet, is_stalled=True)


@register_case
def check_join_beside_running_catch_up(fleet: Fleet) -> None:
    join_beside_catch_up(fleet, is_stalled=False)


def stage_later_snapshot(fleet: Fleet, is_edited: bool) -> tuple[Node, Node, Node, list[str]]:
    """The joiner gets a snapshot that needs the first tenth of its backlog. `is_edited` outdates it."""
    archive = fleet.add_node("archive", is_archive=True)
    author, sender, holder, joiner = (
        fleet.add_node(name, "--relay-budget", "0") for name in ("author", "sender", "holder", "joiner")
    )
    own_board, board = share_board(author, archive, sender, joiner), share_board(author, archive, holder)
    create_large_items(author, own_board, range(20))
    author.commit(build_create(board, "in-snapshot"))
    for node in (author, holder, sender):
        node.sync(archive, relay=False)
    create_large_items(author, own_board, range(20, 100))
    author.commit(build_create(board if is_edited else own_board, "after-snapshot"))
    create_large_items(author, own_board, range(100, 200))
    for node in (author, sender) if is_edited else (author, sender, holder):
        node.sync(archive, relay=False)
    joiner.join_boards(board)
    joiner.sync(holder, relay=False)
    require(joiner.get_status()["joining_board_count"], "causal: the snapshot is shown without its past")
    return archive, sender, joiner, [own_board, board]


@register_case
def check_join_within_catch_up(fleet: Fleet) -> None:
    """A join that becomes possible halfway must not hold back the rest, whose sender lacks that board."""
    archive, sender, joiner, (own_board, board) = stage_later_snapshot(fleet, is_edited=True)
    proxy = Proxy(lambda: sender.listen_address, bytes_per_s=400_000)
    require(joiner.dial_address(proxy.address, relay=False)["complete"], "the catch-up is incomplete")
    require_equal_boards(own_board, sender, joiner)
    joiner.sync(archive, relay=False)
    require_settled(joiner)
    require_equal_boards(board, archive, joiner)


@register_case
def check_join_after_cut_catch_up(fleet: Fleet) -> None:
    """A cut meeting applies what has arrived, which includes the join that waited for the response's end."""
    archive, _, joiner, (_, board) = stage_later_snapshot(fleet, is_edited=False)
    result = joiner.meet(archive, relay=False, round_trip_s=0.11, byte_limit=300_000)
    require(not result["complete"], f"the catch-up was not cut: {result}")
    require_joined(joiner, "a cut meeting that brought its causal past")
    require_equal_boards(board, archive, joiner)


@register_case
def check_join_over_relay_chain(fleet: Fleet) -> None:
    """A request, its snapshot and then an edit cross the longest chain. Each relay crashes in between."""
    chain = [fleet.add_node(f"tablet{index}") for index in range(MAX_JOIN_HOP_COUNT + 1)]
    joiner, holder = chain[0], chain[-1]
    board = share_board(holder)
    joiner.join_boards(board)

    def traverse_chain(nodes: list[Node]) -> None:
        for node, peer in itertools.pairwise(nodes):
            node.sync(peer)
            peer.restart()

    traverse_chain(chain)
    traverse_chain(chain[::-1])
    require_joined(joiner, f"{MAX_JOIN_HOP_COUNT} hops in each direction")
    joiner.commit(build_create(board, "after-join"))
    traverse_chain(chain)
    require_equal_boards(board, joiner, holder)


@register_case
def check_carried_join_requests(fleet: Fleet) -> None:
    """A relay serves its 128 nearest requests, although farther ones arrive before and after them."""
    relay, holder = fleet.add_node("relay"), fleet.add_node("holder")
    boards: dict[Node, str] = {}

    def add_joiner(name: str, *chain: Node) -> Node:
        joiner = fleet.add_node(name)
        boards[joiner] = share_board(holder)
        joiner.join_boards(boards[joiner])
        for node, peer in itertools.pairwise((joiner, *chain)):
            node.sync_directly(peer)
        return joiner

    early = add_joiner("early", fleet.add_node("early-relay"), relay)
    nearest = [add_joiner(f"joiner{index}", relay) for index in range(MAX_JOIN_REQUEST_COUNT)]
    late = add_joiner("late", fleet.add_node("late-relay"), relay)
    relay.sync(holder)
    for joiner in nearest:
        joiner.sync(relay)
        require_joined(joiner, f"the relay returned to {joiner.name}")
        require_equal_boards(boards[joiner], holder, joiner)
    for joiner in (early, late):
        joiner.sync(relay)
        require(joiner.get_status()["joining_board_count"], f"the relay served {joiner.name}, 2 hops away")
        joiner.sync(holder)
        require_joined(joiner, f"{joiner.name} met the holder")
        require_equal_boards(boards[joiner], holder, joiner)
