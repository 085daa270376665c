"""The limit on one peer's sessions, and the cancellation of a meeting."""

import http.client
import json
from contextlib import closing
from typing import Any

from fleet import Fleet, Node, require
from proxy import Proxy

from .support import (
    build_create,
    create_large_items,
    register_case,
    require_equal_boards,
    share_board,
    wait_until,
)

MAX_SESSIONS_PER_PEER = 16


def list_sessions(node: Node) -> list[Any]:
    return list(node.call("GET", "/v1/sessions")["sessions"])


def open_live_sessions(node: Node, address: str, session_count: int) -> None:
    for _ in range(session_count):
        result = node.call("POST", "/v1/sync", {"address": address, "live": True})
        require(result["complete"], f"the meeting of {node.name} with {address} is incomplete: {result}")


def wait_for_session_count(node: Node, expected: int) -> None:
    wait_until(f"{node.name} has {expected} sessions", lambda: len(list_sessions(node)) == expected)


@register_case
def check_sessions_per_peer(fleet: Fleet) -> None:
    """One peer keeps 16 sessions and no more. They still deliver, and another peer keeps its session."""
    server, dialer, other = nodes = [fleet.add_node(name) for name in ("server", "dialer", "other")]
    board = share_board(server, dialer, other)
    wait_for_session_count(server, 0)
    address = server.get_status()["listen_address"]
    open_live_sessions(other, address, 1)
    for session_count in (MAX_SESSIONS_PER_PEER, 1, MAX_SESSIONS_PER_PEER):
        open_live_sessions(dialer, address, session_count)
        wait_for_session_count(dialer, MAX_SESSIONS_PER_PEER)
        wait_for_session_count(server, MAX_SESSIONS_PER_PEER + 1)
    # After a crash behind a silent link, only the server can end the dialer's old sessions.
    with closing(Proxy(lambda: server.listen_address)) as proxy:
        open_live_sessions(dialer, proxy.address, MAX_SESSIONS_PER_PEER)
        proxy.forwarding_event.clear()
        dialer.restart()
        open_live_sessions(dialer, address, 1)
        wait_for_session_count(server, MAX_SESSIONS_PER_PEER + 1)
        dialer.commit(build_create(board, "live"))
        wait_until("all nodes show the edit", lambda: all("live" in node.read_items(board) for node in nodes))


@register_case
def check_closed_sync_request(fleet: Fleet) -> None:
    """Closing the connection of `POST /v1/sync` ends the meeting on both sides, and keeps what arrived."""
    author = fleet.add_node("author")
    tablets = {is_live: fleet.add_node("live" if is_live else "tablet") for is_live in (False, True)}
    board = share_board(author, *tablets.values())
    # The download needs at least 120 s, so its completion cannot end the session within the 60 s timeout.
    create_large_items(author, board, range(150), text_length=32_000)
    for is_live, tablet in tablets.items():
        with closing(Proxy(lambda: author.listen_address, 0.11, 20_000)) as proxy:
            cancel_meeting(tablet, author, proxy, board, is_live)
        tablet.sync(author)
        require_equal_boards(board, author, tablet)


def cancel_meeting(tablet: Node, author: Node, proxy: Proxy, board: str, is_live: bool) -> None:
    assert tablet.api_address
    with closing(http.client.HTTPConnection(*tablet.api_address)) as connection:
        body = json.dumps({"address": proxy.address, "live": is_live})
        connection.request("POST", "/v1/sync", body, {"Authorization": f"Bearer {tablet.token}"})
        wait_until("the first step", lambda: len(tablet.read_items(board)) > 1)
        shown_items = set(tablet.read_items(board))
        require(list_sessions(tablet), "the meeting ended before its request was closed")
    for node in (tablet, author):
        wait_for_session_count(node, 0)
    items = set(tablet.read_items(board))
    require(shown_items <= items, f"the cancelled meeting lost {sorted(shown_items - items)[:5]}")
    require(items < set(author.read_items(board)), "the download completed although its request was closed")
