"""An archive's repairs, when its disk is replaced or its link to another archive is cut."""

import signal
from concurrent.futures import ThreadPoolExecutor

from faults import DAY_S
from fleet import Fleet, Node, require
from proxy import Proxy

from .support import (
    back_up_node,
    build_create,
    build_move,
    build_set,
    create_large_items,
    generate_text,
    register_case,
    require_equal_boards,
    require_settled,
    share_board,
    wait_until,
)
from .windows import sync_in_windows

# An entry repairs at most 64 slots, and an archive divides a backlog of more than 48 entries.
TASKS = [f"task-{index}" for index in range(6_400)]
# A response on 2,048 archived entries or more hands over one share.
LONG_RESPONSE_ENTRY_COUNT = 2_100
SHARE_COUNT = 4
MAX_SHARE_ENTRY_COUNT = 8


class RepairBacklog:
    """Two tablets move many tasks to different boards, and a third edits them. The archive repairs that."""

    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self.archive = archive = fleet.add_node("archive", is_archive=True)
        first, second, editor = self.authors = [
            fleet.add_node(name) for name in ("first", "second", "editor")
        ]
        self.reader = fleet.add_node("reader")
        self.custodians = [
            fleet.add_node(f"custodian{index}", "--relay-budget", "0") for index in range(SHARE_COUNT)
        ]
        self.boards = [share_board(first, archive, second, editor, self.reader) for _ in range(3)]
        source, left, right = self.boards
        # The repairs touch no board of their custodians.
        self.other_board = share_board(first, archive, self.reader, *self.custodians)
        first.commit(*(build_create(source, task) for task in TASKS))
        for node in self.authors:
            node.sync(archive, relay=False)
        first.commit(*(build_move(source, task, left) for task in TASKS))
        second.commit(*(build_move(source, task, right) for task in TASKS))
        editor.commit(*(build_set(source, task, note="concurrent") for task in TASKS))
        commit_long_backlog(first, self.other_board)
        first.sync(archive, relay=False)
        self.backup = back_up_node(archive)
        # An author would take all repairs on its boards in the meeting of its upload.
        self.courier = fleet.add_node("courier")
        share_board(self.courier)
        for node in (second, editor):
            self.courier.sync(node)
        self.courier.sync(archive, relay=False)

    def hand_over_share(self, custodian: Node) -> None:
        count = self.archive.get_status()["unarchived_count"]
        custodian.sync_directly(self.archive, relay=False)
        wait_until("the receipt of a share", lambda: self.archive.get_status()["unarchived_count"] < count)
        require(self.archive.get_status()["unarchived_count"], f"no share: {custodian.name} got all {count}")
        custodian.commit(build_create(self.other_board, custodian.name))
        custodian.restart()

    def hand_over_all(self) -> None:
        """The reader gets the custodians' shares trimmed and the rest whole, and writes after all of them."""
        for custodian in self.custodians:
            self.hand_over_share(custodian)
        self.reader.sync_directly(self.archive, relay=False)
        wait_until("all repairs are archived", lambda: not self.archive.get_status()["unarchived_count"])
        self.require_repaired(self.reader)
        self.reader.commit(build_create(self.other_board, "after-repairs"))

    def refill_archive(self) -> None:
        """The tablets first evict all that they may. Then the archive must serve a new device."""
        tablets = [self.reader, *reversed(self.authors + self.custodians), self.courier]
        for node in tablets:
            node.compact()
        joiner = self.fleet.add_node("joiner")
        joiner.join_boards(self.other_board, *self.boards)
        for node in [*tablets, joiner] * 3:
            node.sync(self.archive, relay=False)
        require_equal_boards(self.other_board, self.reader, self.archive, joiner, *self.custodians)
        for board in self.boards:
            require_equal_boards(board, self.reader, self.archive, joiner, *self.authors)
        self.require_repaired(joiner)

    def require_repaired(self, node: Node) -> None:
        boards = [node.read_items(board) for board in self.boards]
        for task in TASKS:
            notes = [items[task]["fields"].get("note") for items in boards if task in items]
            require(
                notes == ["concurrent"], f"repair: the copies of {task} on {node.name} have the notes {notes}"
            )


@register_case
def check_repairs_in_one_meeting(fleet: Fleet) -> None:
    """The archive defers most repairs of a long catch-up, and the tablet then writes some of its own."""
    backlog = RepairBacklog(fleet)
    for tablet in reversed(backlog.authors):
        result = tablet.meet(backlog.archive, relay=False, round_trip_s=0.11)
        require(result["complete"], f"the meeting of {tablet.name} is incomplete: {result}")
        tablet.require_caught_up(backlog.archive, result)


@register_case
def check_repair_shares_after_empty_archive(fleet: Fleet) -> None:
    backlog = RepairBacklog(fleet)
    backlog.hand_over_all()
    fleet.empty_disk(backlog.archive)
    backlog.refill_archive()
    require_settled(*fleet.nodes)


@register_case
def check_repair_shares_after_restored_archive(fleet: Fleet) -> None:
    backlog = RepairBacklog(fleet)
    backlog.hand_over_all()
    backlog.archive.replace_directory(backlog.backup)
    backlog.refill_archive()
    require_settled(*fleet.nodes)


@register_case
def check_repair_share_lost_with_archive(fleet: Fleet) -> None:
    """One share is in flight when the archive is lost, and the next has arrived. That must block nobody."""
    backlog = RepairBacklog(fleet)
    archive, reader, custodian = backlog.archive, backlog.reader, backlog.custodians[0]
    wait_until("the archive ends its sessions", lambda: not archive.get_status()["sessions"])
    proxy = Proxy(lambda: archive.listen_address, round_trip_s=2)
    custodian.call("PATCH", "/v1/peers", {"add": [{"address": proxy.address, "relay": False}]})
    wait_until(
        "a response", lambda: any(session["entries_sent"] for session in archive.get_status()["sessions"])
    )
    assert custodian.process
    custodian.process.send_signal(signal.SIGSTOP)
    reader.sync(archive, relay=False)
    reader.commit(build_create(backlog.other_board, "after-share"))
    custodian.restart()
    fleet.empty_disk(archive)
    backlog.refill_archive()
    # The share that arrived follows the lost one, so it stays held back until a write-off.
    for node in fleet.nodes:
        count = node.get_status()["unarchived_count"]
        require(not count, f"saved: {node.name} has unarchived_count {count}")
    for _ in range(MAX_SHARE_ENTRY_COUNT):
        for blocked in archive.get_status()["blocked"]:
            fleet.run_command("write-off", blocked["missing"], "--yes", "--data-dir", str(archive.directory))
    for node in fleet.nodes[1:] * 2:
        node.sync_directly(archive, relay=False)
    require_settled(*fleet.nodes)
    backlog.require_repaired(reader)


@register_case
def check_repair_after_cut_replication(fleet: Fleet) -> None:
    """A response from the other archive that never ends must not keep repairs out of a tablet's catch-up."""
    archive, other_archive = (fleet.add_node(name, is_archive=True) for name in ("archive", "other-archive"))
    first, second = fleet.add_node("first"), fleet.add_node("second")
    source, left, right = boards = [share_board(other_archive, archive, first, second) for _ in range(3)]
    first.commit(build_create(source, "moved"))
    for node in (first, second):
        node.sync(archive)
    other_board = share_board(other_archive)
    create_large_items(other_archive, other_board, range(200))
    result = archive.meet(other_archive, round_trip_s=0.11, byte_limit=200_000)
    require(not result["complete"], f"the replication was not cut: {result}")
    for node, destination in ((first, left), (second, right)):
        node.commit(build_move(source, "moved", destination))
    for node in (first, second) * 2:
        node.sync(archive, relay=False)
    for node in (archive, first, second):
        count = sum("moved" in node.read_items(board) for board in boards)
        require(count == 1, f"repair: {node.name} shows the task on {count} boards after complete meetings")


@register_case
def check_holder_repairs_without_archive(fleet: Fleet) -> None:
    """The archive and both authors are gone. A holder that has met the archive repairs within 72 hours."""
    archive = fleet.add_node("archive", is_archive=True)
    first, second, holder = map(fleet.add_node, ("first", "second", "holder"))
    # A reader of both destinations would repair the conflict itself.
    readers = [fleet.add_node(f"reader{index}") for index in range(2)]
    source = share_board(archive, first, second, holder)
    destinations = [share_board(archive, first, second, reader) for reader in readers]
    archive.commit(build_create(source, "moved"))
    for node in (first, second, holder, *readers):
        node.sync(archive)
    for node, destination in zip((first, second), destinations, strict=True):
        node.commit(build_move(source, "moved", destination))
        # With a courier of its own, an author never sees the conflict.
        courier = fleet.add_node(f"courier-of-{node.name}")
        for peer in (node, holder):
            courier.sync(peer)

    def count_copies() -> int:
        for reader in readers:
            reader.sync(holder)
        pairs = zip(readers, destinations, strict=True)
        return sum("moved" in reader.read_items(board) for reader, board in pairs)

    require(count_copies() == len(destinations), "the conflict was repaired before the holder's delay")
    holder.restart()
    holder.set_clock(3 * DAY_S)
    wait_until("the holder's repair", lambda: count_copies() == 1)


def commit_long_backlog(author: Node, board: str) -> None:
    edits = (build_set(board, "task", index=index) for index in range(LONG_RESPONSE_ENTRY_COUNT))
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(author.commit, edits))


def prepare_large_conflicts(fleet: Fleet) -> tuple[Node, Node, Node, str]:
    """The tablet's next catch-up is long, and its upload causes 60 repairs of over 80 kB each."""
    archive = fleet.add_node("archive", is_archive=True)
    author, tablet = fleet.add_node("author"), fleet.add_node("tablet")
    source, destination = (share_board(author, archive, tablet) for _ in range(2))
    tasks = TASKS[:60]
    author.commit(*(build_create(source, task) for task in tasks))
    tablet.sync(author)
    tablet.commit(*(build_move(source, task, destination) for task in tasks))
    commit_long_backlog(author, source)
    for index, task in enumerate(tasks):
        author.commit(build_set(source, task, text=generate_text(80_000, index)))
    author.sync(archive)
    return archive, author, tablet, destination


@register_case
def check_repair_backlog_in_windows(fleet: Fleet) -> None:
    """A share of large repairs fills a window. Later shares must not displace the steps in the next ones."""
    archive, _, tablet, destination = prepare_large_conflicts(fleet)
    cursors = [tablet.call("POST", "/v1/read", {})["cursor"]]

    def require_progress(_: int) -> None:
        cursors.append(tablet.call("POST", "/v1/read", {})["cursor"])
        require(cursors.count(cursors[-1]) < 3, "progress: two consecutive windows showed nothing new")

    sync_in_windows(tablet, archive, require_progress)
    tablet.sync(archive)
    require_equal_boards(destination, archive, tablet)


@register_case
def check_large_repairs_in_long_catch_ups(fleet: Fleet) -> None:
    """In a busy fleet every catch-up is long. A backlog of large repairs must drain all the same."""
    archive, _, tablet, destination = prepare_large_conflicts(fleet)
    tablet.sync_directly(archive, relay=False)
    for index in range(2):
        writer = fleet.add_node(f"writer{index}")
        commit_long_backlog(writer, share_board(writer))
        for node in (writer, tablet):
            node.sync_directly(archive, relay=False)
    count = sum("text" in item["fields"] for item in tablet.read_items(destination).values())
    require(count, "repair: no moved task has its concurrent edit after three complete meetings")
