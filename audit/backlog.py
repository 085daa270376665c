"""A backlog that is large enough to be coalesced, and catch-ups on it that are interrupted."""

import itertools
import os
import signal
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing
from functools import partial
from typing import Any

from client import Client
from fleet import Node, require
from proxy import NO_BYTE_LIMIT, Proxy

# An archive coalesces from 4,096 transactions of 256 writers on.
WRITER_COUNT = 270
TRANSACTIONS_PER_WRITER = 20
COMMITS_PER_READ = 5
CREW_SIZE = 4
WINDOW_BYTES = 30_000
THROTTLED_BYTES_PER_S = 300_000
# The most consecutive windows that may show nothing new. A coalesced response takes about ten.
MAX_STALLED_WINDOW_COUNT = 25
MAX_WINDOW_COUNT = 1_000


def commit_transactions(client: Client, count: int, padding_length: int = 0) -> None:
    for _ in range(count // COMMITS_PER_READ):
        boards = client.read_boards()
        for _ in range(COMMITS_PER_READ):
            operations = client.generate_operations(boards)
            if padding_length:
                board, fields = (
                    operations[0]["board"],
                    {"padding": str(len(client.states)).ljust(padding_length)},
                )
                operations.append({"op": "set", "board": board, "item": "ledger", "fields": fields})
            client.commit_transaction(operations)


class Backlog:
    """`authors` write the backlog. `readers` are offline meanwhile, and edit the same items."""

    def __init__(
        self,
        archive: Node,
        authors: list[Client],
        readers: list[Client],
        others: list[Node],
        forward_uploads: Callable[[], None] = lambda: None,
    ) -> None:
        # A gateway can stand in for the archive. Then `forward_uploads` is its meeting with one.
        self.archive = archive
        self.forward_uploads = forward_uploads
        # The other archives and the gateways.
        self.others = others
        # The peer of the readers' next window.
        self.source = archive
        self.authors = authors
        self.readers = readers
        self.window_bytes = WINDOW_BYTES
        self.counts: Counter[str] = Counter()

    def write_transactions(self, padding_length: int, length_factor: int) -> None:
        for gateway in (node for node in self.others if not node.is_archive):
            for peer in (*(reader.node for reader in self.readers), self.archive):
                gateway.sync(peer)
        for reader in self.readers:
            commit_transactions(reader, 60)
        with ThreadPoolExecutor() as executor:
            list(
                executor.map(
                    self.run_writers,
                    self.authors,
                    itertools.repeat(padding_length),
                    itertools.repeat(length_factor),
                )
            )
        for author in self.authors * 2:
            self.upload_transactions(author)

    def upload_transactions(self, author: Client) -> None:
        author.node.sync(self.archive)
        self.forward_uploads()

    def run_writers(self, author: Client, padding_length: int, length_factor: int) -> None:
        for index in range(WRITER_COUNT // len(self.authors)):
            author.node.restart()
            commit_transactions(author, length_factor * TRANSACTIONS_PER_WRITER, padding_length)
            if index % 8 == 0:
                self.upload_transactions(author)

    def catch_up_separately(self, min_step_count: int = 2) -> None:
        resumed, after_archive_kill, killed, overtaken = self.readers

        def meet_author() -> None:
            overtaken.node.meet(self.authors[0].node, byte_limit=WINDOW_BYTES)

        self.catch_up_in_windows([resumed], self.advance_archive)
        self.catch_up_in_windows([after_archive_kill], self.archive.restart)
        count = self.counts["coalesced steps"]
        require(count >= min_step_count, f"resumption: {count} coalesced steps, expected {min_step_count}")
        self.catch_up_in_windows([killed], killed.node.restart)
        self.catch_up_in_windows([overtaken], meet_author)

    def catch_up_in_steps(self) -> None:
        """A step covers 128 MiB of entries, so a padded backlog takes several, with edits between them."""
        self.catch_up_separately(min_step_count=4)

    def catch_up_as_crew(self) -> None:
        """The readers share a fast network, so one downloads for all."""
        for first, second in itertools.combinations(self.readers, 2):
            address = second.node.get_status()["listen_address"]
            first.node.call("POST", "/v1/sync", {"address": address, "live": True})
        self.catch_up_in_windows(self.readers, self.advance_archive)

    def catch_up_as_crew_uncut(self) -> None:
        """Only in a crew's first meeting does its leader ask for a coalesced step, and pass it on."""
        self.window_bytes = NO_BYTE_LIMIT
        self.catch_up_as_crew()

    def catch_up_at_changing_peers(self) -> None:
        """Each window is at another archive or a gateway, after a crash of either side."""
        sources = itertools.cycle([*self.others, self.archive])

        def change_source(reader: Client) -> None:
            self.advance_archive()
            self.source = next(sources)
            # A peer continues a transfer only if it shows all that the reader does.
            for node in self.others:
                node.sync(self.archive)
            reader.generator.choice([reader.node, self.source]).restart()

        first, second, *crew = self.readers
        for node in self.others:
            node.sync(self.archive)
        for reader in (first, second):
            self.catch_up_in_windows([reader], partial(change_source, reader))
        count = self.counts["coalesced steps"]
        require(count >= 2, f"resumption: {count} coalesced steps, expected 2")
        crew[0].node.options += ["--peer", Proxy(lambda: crew[1].node.listen_address).address]
        crew[0].node.restart()
        self.catch_up_in_windows(crew, partial(change_source, crew[0]))

    def catch_up_in_turn(self) -> None:
        """The last reader stays behind."""
        for reader in self.readers[:-1]:
            self.catch_up_in_windows([reader], self.advance_archive)

    def catch_up_at_once(self) -> None:
        """Crews with conflicting edits queue at a slow archive, which then shares a transfer."""
        crews = [self.readers[start : start + CREW_SIZE] for start in range(0, len(self.readers), CREW_SIZE)]
        for crew in crews:
            for reader, mate in itertools.pairwise(crew):
                reader.node.sync(mate.node)
        self.archive.stop()
        self.archive.start("taskset", "--cpu-list", str(min(os.sched_getaffinity(0))))
        process = self.archive.process
        assert process

        def run_reader(reader: Client) -> None:
            byte_limit = reader.generator.choice([NO_BYTE_LIMIT, NO_BYTE_LIMIT, 60_000, 120_000])
            meeting = executor.submit(reader.node.meet, self.archive, False, 0.11, byte_limit)
            is_writing = reader.generator.random() < 0.5
            while not wait([meeting], timeout=0.5).done:
                if is_writing:
                    commit_transactions(reader, COMMITS_PER_READ)
            meeting.result()
            reader.read_boards()

        with ThreadPoolExecutor(2 * len(self.readers)) as executor:
            futures = [executor.submit(run_reader, reader) for reader in self.readers]
            try:
                while wait(futures, timeout=0.05).not_done and not self.count_shared_transfers():
                    process.send_signal(signal.SIGSTOP)
                    time.sleep(0.2)
                    process.send_signal(signal.SIGCONT)
            finally:
                process.send_signal(signal.SIGCONT)
        for future in futures:
            future.result()
        self.counts["shared transfers"] += self.count_shared_transfers()
        self.archive.restart()
        # The edits of all readers between two windows would exceed a short one.
        self.window_bytes = NO_BYTE_LIMIT
        self.catch_up_in_windows(self.readers, self.advance_archive)

    def count_shared_transfers(self) -> int:
        return int(self.archive.get_status()["totals"]["path_counts"]["transfer_shared"])

    def catch_up_with_joins(self) -> None:
        """Each reader joins, leaves, writes and meets the others while its uncut catch-up is arriving."""
        proxy = Proxy(lambda: self.archive.listen_address, 0.11, THROTTLED_BYTES_PER_S)

        def run_reader(reader: Client) -> None:
            meeting = executor.submit(reader.node.dial_address, proxy.address, relay=False)
            while not meeting.done():
                reader.change_replica_set()
                peer = reader.generator.choice([other for other in self.readers if other is not reader])
                reader.node.meet(peer.node, relay=False, byte_limit=10 * WINDOW_BYTES)
                for _ in range(3):
                    reader.run_iteration()
                wait([meeting], timeout=0.5)
            require(meeting.result()["complete"], f"the catch-up is incomplete: {meeting.result()}")

        with ThreadPoolExecutor(2 * len(self.readers)) as executor, closing(proxy):
            list(executor.map(run_reader, self.readers))

    def advance_archive(self) -> None:
        commit_transactions(self.authors[0], 10)
        self.upload_transactions(self.authors[0])

    def catch_up_in_windows(self, readers: list[Client], between: Callable[[], None]) -> None:
        """Short meetings until they complete, and then a crash. Edits and `between` follow the cut ones."""
        stalled_count = 0
        for window_count in itertools.count(1):
            with ThreadPoolExecutor() as executor:
                results = list(executor.map(self.run_window, readers))
            events = [event for _, events in results for event in events]
            self.counts["coalesced steps"] += sum(bool(event["replaced_boards"]) for event in events)
            self.counts["windows"] += 1
            if all(is_complete for is_complete, _ in results):
                break
            require(window_count < MAX_WINDOW_COUNT, f"progress: not complete after {window_count} windows")
            stalled_count = 0 if events else stalled_count + 1
            require(
                stalled_count <= MAX_STALLED_WINDOW_COUNT,
                f"progress: {readers[0].node.name} showed nothing new in {stalled_count} windows",
            )
            for reader in readers:
                commit_transactions(reader, COMMITS_PER_READ)
            between()
        for reader in readers:
            reader.read_boards()
            reader.node.restart()
            reader.read_boards()

    def run_window(self, reader: Client) -> tuple[bool, list[Any]]:
        """Returns whether the meeting with the archive completed, and the change events during it."""
        reader.read_boards()
        assert reader.cursor
        result = reader.node.meet(self.source, relay=False, round_trip_s=0.11, byte_limit=self.window_bytes)
        return result["complete"], reader.node.list_changes(reader.cursor[0])
