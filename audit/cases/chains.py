"""Chains of relays without boards, between tablets and an archive that never meet."""

import itertools
from collections.abc import Callable
from contextlib import closing

from campaign import MAX_ROUND_TRIP_COUNT
from faults import DAY_S
from fleet import Fleet, Node, require
from proxy import Proxy

from .support import build_create, register_case, require_equal_boards, share_board

# More than the default retention period.
ABSENCE_S = 9 * DAY_S
# A delivery that takes more round trips is reported as a stall.
STALL_ROUND_TRIP_COUNT = 12
# A tablet recognizes further news of an archive by its time, which is in whole seconds.
ROUND_TRIP_DURATION_S = 1


def sync_metered(node: Node, peer: Node) -> None:
    with closing(Proxy(lambda: peer.listen_address)) as proxy:
        result = node.dial_metered(proxy.address)
    require(result["complete"], f"the meeting of {node.name} with {peer.name} is incomplete: {result}")


class Chain:
    """The last relay has a metered link to `source`, which receives the author's edits."""

    def __init__(self, fleet: Fleet, relay_count: int) -> None:
        self.fleet = fleet
        self.round_trip_duration_s = ROUND_TRIP_DURATION_S
        self.source = self.archive = fleet.add_node("archive", is_archive=True)
        self.author, self.tablet = fleet.add_node("author"), fleet.add_node("tablet")
        self.relays = [fleet.add_node(f"relay{index}") for index in range(relay_count)]
        self.board = share_board(self.author, self.tablet, self.archive)
        for _ in range(2):
            self.run_round_trip()

    def run_round_trip(self) -> None:
        for node in self.fleet.nodes:
            node.advance_clock(self.round_trip_duration_s)
        links = list(itertools.pairwise([self.tablet, *self.relays]))
        for node, peer in links:
            node.sync(peer)
        sync_metered(self.relays[-1], self.source)
        for node, peer in reversed(links):
            node.sync(peer)

    def pass_retention_period(self) -> None:
        for _ in range(ABSENCE_S // DAY_S):
            for node in self.fleet.nodes:
                node.advance_clock(DAY_S)

    def require_delivery(self, name: str, fault: Callable[[], object], max_count: int) -> None:
        """The tablet lacks an archived edit from before `fault` and one from after it."""
        for suffix, action in (("before", fault), ("after", lambda: None)):
            self.author.commit(build_create(self.board, f"{name}-{suffix}"))
            self.author.sync(self.archive)
            action()
        count = 0
        while f"{name}-after" not in self.tablet.read_items(self.board):
            require(count < STALL_ROUND_TRIP_COUNT, f"stall: no delivery in {count} round trips after {name}")
            self.run_round_trip()
            count += 1
        require(
            count <= max_count, f"delay: delivery takes {count} round trips after {name}, limit {max_count}"
        )
        require_equal_boards(self.board, self.author, self.tablet)


def deliver_after_each_fault(fleet: Fleet, relay_count: int, normal_count: int, max_count: int) -> None:
    """Delivery takes at most `normal_count` round trips without a fault, and `max_count` after one."""
    chain = Chain(fleet, relay_count)

    def evict_at_last_relay() -> None:
        sync_metered(chain.relays[-1], chain.archive)
        chain.relays[-1].compact()

    chain.require_delivery("no fault", lambda: None, normal_count)
    chain.require_delivery("an eviction", evict_at_last_relay, max_count)
    chain.require_delivery("a new first relay", lambda: fleet.empty_disk(chain.relays[0]), max_count)
    chain.require_delivery("a new last relay", lambda: fleet.empty_disk(chain.relays[-1]), max_count)
    chain.require_delivery("a compaction of the archive", chain.archive.compact, max_count)
    chain.require_delivery("a long absence", chain.pass_retention_period, max_count)


@register_case
def check_round_trip_over_gateway(fleet: Fleet) -> None:
    deliver_after_each_fault(fleet, 1, normal_count=1, max_count=1)


@register_case
def check_round_trip_over_courier(fleet: Fleet) -> None:
    deliver_after_each_fault(fleet, 2, normal_count=1, max_count=MAX_ROUND_TRIP_COUNT)


@register_case
def check_round_trip_over_long_chain(fleet: Fleet) -> None:
    deliver_after_each_fault(fleet, 5, normal_count=2, max_count=MAX_ROUND_TRIP_COUNT)


@register_case
def check_metered_chain_without_archive(fleet: Fleet) -> None:
    """The archive is out of reach, so archived edits must come from their author, also after they expire."""
    chain = Chain(fleet, 1)
    chain.source = chain.author
    chain.require_delivery("no fault", lambda: None, 1)
    # Without news of an archive, a tablet asks for snapshots only after days.
    chain.round_trip_duration_s = DAY_S
    chain.require_delivery("a long absence", chain.pass_retention_period, MAX_ROUND_TRIP_COUNT)
