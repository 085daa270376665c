"""A backlog that is large enough to be coalesced, and catch-ups on it that are interrupted."""

import itertools
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from client import Client
from fleet import Node, require

# An archive coalesces from 4,096 transactions of 256 writers on.
WRITER_COUNT = 270
TRANSACTIONS_PER_WRITER = 20
COMMITS_PER_READ = 5
WINDOW_BYTES = 30_000
# The most consecutive windows that may show nothing new. A coalesced response takes about ten.
MAX_STALLED_WINDOW_COUNT = 25


def commit_transactions(client: Client, count: int) -> None:
    for _ in range(count // COMMITS_PER_READ):
        boards = client.read_boards()
        for _ in range(COMMITS_PER_READ):
            client.commit_transaction(client.generate_operations(boards))


class Backlog:
    """`authors` write the backlog. `readers` are offline meanwhile, and edit the same items."""

    def __init__(self, archive: Node, authors: list[Client], readers: list[Client]) -> None:
        self.archive = archive
        self.authors = authors
        self.readers = readers

    def write_transactions(self) -> None:
        for reader in self.readers:
            commit_transactions(reader, 60)
        with ThreadPoolExecutor() as executor:
            list(executor.map(self.run_writers, self.authors))
        for author in self.authors * 2:
            author.node.sync(self.archive)

    def run_writers(self, author: Client) -> None:
        for index in range(WRITER_COUNT // len(self.authors)):
            author.node.restart()
            commit_transactions(author, TRANSACTIONS_PER_WRITER)
            if index % 8 == 0:
                author.node.sync(self.archive)

    def catch_up_readers(self) -> None:
        resumed, after_archive_kill, killed, overtaken = self.readers

        def advance_archive() -> None:
            commit_transactions(self.authors[0], 10)
            self.authors[0].node.sync(self.archive)

        def meet_author() -> None:
            overtaken.node.meet(self.authors[0].node, byte_limit=WINDOW_BYTES)

        for reader, between in ((resumed, advance_archive), (after_archive_kill, self.archive.restart)):
            window_index = self.catch_up_reader(reader, between)
            require(
                window_index,
                f"resumption: {reader.node.name} has a coalesced step at index {window_index}, expected > 0",
            )
        self.catch_up_reader(killed, killed.node.restart)
        self.catch_up_reader(overtaken, meet_author)

    def catch_up_reader(self, reader: Client, between: Callable[[], None]) -> int | None:
        """Short meetings until one completes, and then a crash.

        `between` and local edits follow each cut meeting. Returns the index of the window that replaced the
        boards, as a coalesced step does.
        """
        replacing_index, stalled_count = None, 0
        reader.read_boards()
        for index in itertools.count():
            result = reader.node.meet(self.archive, relay=False, round_trip_s=0.11, byte_limit=WINDOW_BYTES)
            assert reader.cursor
            events = reader.node.list_changes(reader.cursor[0])
            if any(event["replaced_boards"] for event in events):
                replacing_index = index
            if result["complete"]:
                break
            stalled_count = 0 if events else stalled_count + 1
            require(
                stalled_count <= MAX_STALLED_WINDOW_COUNT,
                f"progress: {reader.node.name} showed nothing new in {stalled_count} windows",
            )
            commit_transactions(reader, COMMITS_PER_READ)
            between()
            reader.read_boards()
        reader.read_boards()
        reader.node.restart()
        reader.read_boards()
        return replacing_index
