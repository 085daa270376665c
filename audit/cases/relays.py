"""Delivery through a tablet that stores none of the touched boards."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from fleet import Fleet, NodeUnavailable, require
from proxy import Proxy

from .support import (
    KIB,
    build_create,
    build_set,
    create_large_items,
    generate_text,
    register_case,
    require_equal_boards,
    require_settled,
    share_board,
    wait_until,
)

# A quarter of an hour of the reference fleet.
FLEET_TRANSACTION_COUNT = 3_000
# With 4 kB of random bytes each, these take over two minutes at `THROTTLED_BYTES_PER_S`.
RELAY_ENTRY_COUNT = 2_000
THROTTLED_BYTES_PER_S = 60_000
# The most archived entries that a tablet relays to a peer that would hold them back.
MAX_RELAYED_COUNT = 3_000


@register_case
def check_relay_behind_archive(fleet: Fleet) -> None:
    """An edit made after a satellite pass crosses a courier that has not met the archive since."""
    archive = fleet.add_node("archive", is_archive=True)
    author, courier, holder, other = map(fleet.add_node, ("author", "courier", "holder", "other"))
    board, courier_board = share_board(other, archive, author, holder), share_board(other, archive, courier)
    edits = (build_set(courier_board, "task", number=number) for number in range(FLEET_TRANSACTION_COUNT))
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(other.commit, edits))
    other.commit(build_create(board, "archived"))
    other.sync(archive)
    author.sync(archive, relay=False)
    author.commit(build_create(board, "unarchived"))
    courier.sync(author)
    courier.sync(holder)
    require_equal_boards(board, author, holder)


@register_case
def check_bounded_hold_back(fleet: Fleet) -> None:
    """A peer that lacks one of a tablet's boards does not fill its log with entries that must wait."""
    archive = fleet.add_node("archive", is_archive=True)
    author, peer, tablet = map(fleet.add_node, ("author", "peer", "tablet"))
    board, other_board = share_board(author, archive, peer, tablet), share_board(author, archive, tablet)
    author.commit(build_create(other_board, "dependency"))
    edits = (build_set(board, "task", number=number) for number in range(2 * MAX_RELAYED_COUNT))
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(author.commit, edits))
    for node in (author, peer):
        node.sync(archive, relay=False)
    tablet.sync(peer)
    status = tablet.get_status()
    count = status["held_back_count"] + status["partial_step_count"]
    require(count <= MAX_RELAYED_COUNT, f"hold-back: {count} entries wait, limit {MAX_RELAYED_COUNT}")
    require(not tablet.read_items(board)["task"]["fields"], "causal: an edit is shown without its dependency")
    tablet.sync(archive)
    require_equal_boards(board, archive, tablet)
    require_settled(tablet)


@register_case
def check_interrupted_relay_response(fleet: Fleet) -> None:
    """Joins and another session interrupt a relay response on a fast link, which then omits no entry."""
    author, courier, holder, visitor = map(fleet.add_node, ("author", "courier", "holder", "visitor"))
    board, visitor_board = share_board(author, holder), share_board(visitor, courier)
    joined_boards = [share_board(author) for _ in range(2)]
    creations = (
        build_create(board, f"item-{index}", text=generate_text(8_000, index))
        for index in range(RELAY_ENTRY_COUNT)
    )
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(author.commit, creations))
    proxy = Proxy(lambda: author.listen_address, bytes_per_s=THROTTLED_BYTES_PER_S)
    courier.call("PATCH", "/v1/peers", {"add": [{"address": proxy.address}]})

    def get_received_count() -> int:
        return sum(session["entries_received"] for session in courier.call("GET", "/v1/sessions")["sessions"])

    def wait_for_relay_data() -> None:
        count = get_received_count()
        require(count < RELAY_ENTRY_COUNT, "interrupt: a request waited for the whole relay response")
        wait_until("the relay response continues", lambda: get_received_count() > count)

    for joined_board in joined_boards:
        wait_for_relay_data()
        courier.join_boards(joined_board)
        wait_until("a join beside relay data", lambda: not courier.get_status()["joining_board_count"])
        require_equal_boards(joined_board, author, courier)
    wait_for_relay_data()
    visitor.commit(build_create(visitor_board, "new"))
    visitor.sync(courier, relay=False)
    require_equal_boards(visitor_board, visitor, courier)
    wait_for_relay_data()
    proxy.bytes_per_s = float("inf")
    wait_until("the end of the relay data", lambda: courier.get_status()["sessions"][0]["is_complete"])
    author.stop()
    holder.sync(courier)
    author.start()
    require_equal_boards(board, author, holder)


@register_case
def check_relay_limits(fleet: Fleet) -> None:
    """Each setting for a metered link bounds a tablet's download of foreign data, and not its upload."""
    author = fleet.add_node("author")
    budget_bytes = 200 * KIB
    budgeted = fleet.add_node("budgeted", "--relay-budget", str(budget_bytes))
    dialer, acceptor = fleet.add_node("dialer"), fleet.add_node("acceptor", "--no-relay-on-accept")
    board = share_board(author, budgeted, dialer, acceptor)
    create_large_items(author, share_board(author), range(200))
    for node in (budgeted, dialer, acceptor):
        node.commit(build_create(board, node.name))
    byte_counts = dialer.meet(author, relay=False)["bytes_received"], author.meet(acceptor)["bytes_sent"]
    require(
        max(byte_counts) < 4_000, f"relay: {byte_counts} bytes arrived, which is one foreign entry or more"
    )
    for _ in range(3):
        budgeted.sync(author)
        actual = budgeted.get_status()["relay_bytes"]
        require(0 < actual <= budget_bytes, f"relay: relay_bytes is {actual} with a budget of {budget_bytes}")
        budgeted.restart()
    items = set(author.read_items(board))
    require(items == {"task", "budgeted", "dialer", "acceptor"}, f"saved: the author shows only {items}")


@register_case
def check_crashes_during_bulk_transfer(fleet: Fleet) -> None:
    """Without a proxy, frames grow long enough for several threads. Either side crashes during 100 MB."""
    author, courier, holder = map(fleet.add_node, ("author", "courier", "holder"))
    board = share_board(author, holder)
    for first_index in range(0, 10_000, 1_000):
        author.restart()
        parts = [range(first_index + offset, first_index + 1_000, 8) for offset in range(8)]
        with ThreadPoolExecutor(len(parts)) as executor:
            list(executor.map(lambda indexes: create_large_items(author, board, indexes, 10_000), parts))
    for victim in (courier, author) * 2:
        with ThreadPoolExecutor() as executor, suppress(NodeUnavailable):
            count = courier.get_status()["relay_bytes"]
            meeting = executor.submit(courier.dial_address, author.get_status()["listen_address"])
            while not meeting.done() and courier.get_status()["relay_bytes"] < count + 8 * KIB * KIB:
                pass
            victim.restart()
            meeting.result()
    courier.sync_directly(author)
    holder.sync_directly(courier)
    require_equal_boards(board, author, holder)
