"""Links that go silent without closing."""

import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, contextmanager
from typing import Any

from fleet import Fleet, require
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

SATELLITE_STALL_S = 70
# A session ends after 100 s of silence.
SESSION_END_TIMEOUT_S = 115


@contextmanager
def stall_catch_up(fleet: Fleet) -> Iterator[tuple[Proxy, Future[Any]]]:
    """Yields a meeting whose link is silent after the first step. The next meeting must converge."""
    archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
    author = fleet.add_node("author")
    board = share_board(author, tablet)
    create_large_items(author, board, range(200))
    author.sync(archive)
    proxy = Proxy(lambda: archive.listen_address, 0.7, 20_000)
    tablet.request_timeout_s = 2 * SESSION_END_TIMEOUT_S
    with ThreadPoolExecutor() as executor, closing(proxy):
        meeting = executor.submit(tablet.dial_address, proxy.address)
        wait_until("the first step", lambda: len(tablet.read_items(board)) > 1)
        proxy.forwarding_event.clear()
        tablet.commit(build_create(board, "during-stall"))
        require(not meeting.done(), "available: the commit waited for the end of the meeting")
        yield proxy, meeting
    tablet.sync(archive)
    require_equal_boards(board, archive, tablet)
    require_settled(archive, tablet)


@register_case
def check_satellite_stall(fleet: Fleet) -> None:
    with stall_catch_up(fleet) as (proxy, meeting):
        time.sleep(SATELLITE_STALL_S)
        proxy.bytes_per_s = float("inf")
        proxy.forwarding_event.set()
        require(meeting.result()["complete"], f"the meeting did not outlast the stall: {meeting.result()}")


@register_case
def check_silent_link(fleet: Fleet) -> None:
    with stall_catch_up(fleet) as (_, meeting):
        wait_until(
            "both sides end the session",
            lambda: not any(node.call("GET", "/v1/sessions")["sessions"] for node in fleet.nodes),
            SESSION_END_TIMEOUT_S,
        )
        require(not meeting.result()["complete"], f"a cut meeting is complete: {meeting.result()}")
