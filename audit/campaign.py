"""A random run: clients write while devices meet over failing links and suffer faults."""

import contextlib
import dataclasses
import hashlib
import itertools
import random
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from backlog import Backlog
from client import DISTINCT_IDS, PREFIX_IDS, Client
from faults import DAY_S, FaultInjector
from fleet import RELEASE_0_4, ApiError, Fleet, Node, NodeUnavailable, read_release, require
from history import Checker, History, Items, decode_ledger
from proxy import NO_BYTE_LIMIT, Proxy

TABLET_COUNT = 6
MAX_ROUND_TRIP_COUNT = 4
LIVE_CONVERGENCE_TIMEOUT_S = 150
COMMON_FAULTS = ("restart", "restart", "pause", "clock", "compact", "compact")
# These pass after the last write. The second exceeds the error of every clock.
IDLE_DURATIONS_S = (8 * DAY_S, 400 * DAY_S)


@dataclasses.dataclass(frozen=True)
class Profile:
    archive_count: int = 1
    disk_faults: tuple[str, ...] = ()
    # The devices that disk faults hit. The other disks stay intact, as the guarantees require.
    victims: tuple[str, ...] = ()
    # The devices without boards.
    relays: tuple[str, ...] = ()
    is_live: bool = False
    has_write_offs: bool = False
    # With it, the load follows a backlog and this catch-up on it.
    catch_up: Callable[[Backlog], None] | None = None
    tasks_per_board: int = 12
    # The bytes that each transaction of the backlog also writes to a field that the next one overwrites.
    padding_length: int = 0
    # Multiplies the backlog's number of transactions. Each state transfer needs 4,096 that remain.
    length_factor: int = 1
    # The number of boards that a reader of the backlog does not store.
    omitted_board_count: int = 1
    node_options: tuple[str, ...] = ()
    # Those after the first six create no board.
    tablet_count: int = TABLET_COUNT
    # The smaller default holds the state of all boards, but not their history.
    relay_budgets: tuple[str, ...] = ("600000", "268435456")
    # The bound of docs/reference/guarantees.md where a relay lacks the history that a tablet needs.
    max_round_trip_count: int = MAX_ROUND_TRIP_COUNT
    max_final_round_count: int = 8


DIRECT_PROFILES = {
    "compaction": Profile(),
    "no-archive": Profile(archive_count=0),
    "archive-loss": Profile(1, ("restore", "empty"), ("archive0",)),
    "two-archives": Profile(2, ("restore", "empty"), ("archive0",)),
    "tablet-loss": Profile(1, ("restore", "restore", "empty"), ("tablet0", "tablet1", "tablet2")),
    "damage": Profile(2, ("damage", "damage"), ("archive0", "tablet0", "tablet1")),
    "disk-full": Profile(1, ("fill", "fill"), ("archive0", "tablet0", "tablet1")),
    "live-mesh": Profile(2, is_live=True),
    "live-archive-loss": Profile(2, ("restore", "empty"), ("archive0",), is_live=True),
    "coalescing": Profile(catch_up=Backlog.catch_up_separately, tasks_per_board=50),
    "partial-coalescing": Profile(
        catch_up=Backlog.catch_up_separately, tasks_per_board=50, length_factor=2, omitted_board_count=3
    ),
    "coalesced-steps": Profile(
        catch_up=Backlog.catch_up_in_steps, tasks_per_board=50, padding_length=26_000, length_factor=3
    ),
    "crew-windows": Profile(catch_up=Backlog.catch_up_as_crew, tasks_per_board=50),
    "crew-coalescing": Profile(catch_up=Backlog.catch_up_as_crew_uncut, tasks_per_board=50),
    "long-refills": Profile(
        2, ("restore", "empty"), ("archive0",), catch_up=Backlog.catch_up_as_crew_uncut, padding_length=2_000
    ),
    "changing-peers": Profile(
        2, relays=("gateway",), catch_up=Backlog.catch_up_at_changing_peers, tasks_per_board=50
    ),
    "shared-transfers": Profile(catch_up=Backlog.catch_up_at_once, tasks_per_board=50, tablet_count=18),
    "catch-up-joins": Profile(
        catch_up=Backlog.catch_up_with_joins, tasks_per_board=50, node_options=("--no-coalescing",)
    ),
}


def format_task_id(board_number: int, index: int) -> str:
    """Every second id is random, since an upload names only such tasks by a hash."""
    name = f"task-{board_number}-{index}"
    return f"{name}-{hashlib.sha256(name.encode()).hexdigest()[:12]}" if index % 2 else name


def list_differences(items: Items, reference: Items) -> list[str]:
    return [key for key in items | reference if items.get(key) != reference.get(key)]


class Campaign:
    def __init__(self, fleet: Fleet, profile: Profile, seed: int) -> None:
        self.fleet = fleet
        self.profile = profile
        self.generator = random.Random(seed)
        self.history = History()
        self.stop_event = threading.Event()
        self.counts: Counter[str] = Counter()
        self.archives = [self.add_node(f"archive{index}") for index in range(profile.archive_count)]
        self.history.archives = self.archives
        self.history.has_births = read_release(fleet.binary) >= RELEASE_0_4
        self.tablets = [self.add_node(f"tablet{index}") for index in range(profile.tablet_count)]
        self.boards = [tablet.create_board() for tablet in self.tablets[:TABLET_COUNT]]
        self.relays = [self.add_node(name) for name in profile.relays]
        self.proxies: list[Proxy] = []
        self.upgrade_queue: list[Client] = []
        self.clients = {
            node.name: Client(node, self.history, self.boards, self.generator.getrandbits(32))
            for node in fleet.nodes
        }
        self.update_reused_ids()
        if fleet.is_upgrade_pending() and read_release(fleet.binary) == RELEASE_0_4:
            # A repair of that release can strand the edits before a delete that loses.
            for client in self.clients.values():
                client.delete_share = 0
        self.victims = [self.clients[name] for name in profile.victims]
        self.injector = FaultInjector(fleet, self.history, list(self.clients.values()), seed)

    def choose_options(self, name: str) -> list[str]:
        if name in self.profile.relays:
            return []
        retention_s = "604800" if self.profile.catch_up else self.generator.choice(["1", "5", "604800"])
        options = ["--retention-s", retention_s, *self.profile.node_options]
        return [*options, "--relay-budget", self.generator.choice(["0", "4000", "60000", "268435456"])]

    def add_node(self, name: str) -> Node:
        options = self.choose_options(name)
        has_own_disk = "fill" in self.profile.disk_faults and name in self.profile.victims
        parent = self.fleet.mount_disk(name) if has_own_disk else None
        return self.fleet.add_node(name, *options, is_archive=name.startswith("archive"), parent=parent)

    def populate_boards(self) -> None:
        for number, (tablet, board) in enumerate(zip(self.tablets, self.boards, strict=False)):
            tasks = [format_task_id(number, index) for index in range(self.profile.tasks_per_board)]
            self.history.initial_boards.update(dict.fromkeys(tasks, board))
            ledger = {"op": "create", "board": board, "item": "ledger", "counters": {"0": 0}}
            tablet.commit(ledger, *({"op": "create", "board": board, "item": task} for task in tasks))
            client = self.clients[tablet.name]
            client.pinned_boards = {board}
            client.replica_set = {board, *self.generator.sample(self.boards, 2)}
            tablet.join_boards(*client.replica_set)
        self.run_meeting_round()
        self.run_meeting_round()
        if "fill" in self.profile.disk_faults:
            for client in self.victims:
                client.refusal_codes.add("storage_full")

    def write_backlog(self) -> Backlog:
        """Two authors store every board, and the other tablets all but `omitted_board_count`."""
        clients = [self.clients[tablet.name] for tablet in self.tablets]
        authors, readers = clients[:2], clients[2:]
        for client in clients:
            absent = [board for board in self.boards if board not in client.replica_set]
            client.replica_set.update(
                absent if client in authors else absent[self.profile.omitted_board_count :]
            )
            client.node.join_boards(*client.replica_set)
        self.run_meeting_round()
        backlog = self.create_backlog(authors, readers)
        backlog.write_transactions(self.profile.padding_length, self.profile.length_factor)
        return backlog

    def create_backlog(self, authors: list[Client], readers: list[Client]) -> Backlog:
        return Backlog(self.archives[0], authors, readers, self.archives[1:] + self.relays)

    def connect_mesh(self) -> None:
        """Two camps on fast links. Most tablets also dial an archive over a slow link."""
        links = [(self.archives[0], self.archives[1], 0.12)]
        for camp, archive in ((self.tablets[:3], self.archives[0]), (self.tablets[3:], self.archives[1])):
            links += [(first, second, 0.0) for first, second in itertools.combinations(camp, 2)]
            links += [(tablet, archive, 0.2) for tablet in camp]
        for node, peer, round_trip_s in links:
            get_target = partial(getattr, peer, "listen_address")
            self.proxies.append(Proxy(get_target, round_trip_s, 100_000 if round_trip_s else 1e9))
            node.options += [
                self.generator.choice(["--peer", "--peer", "--metered-peer"]),
                self.proxies[-1].address,
            ]
        for node in self.fleet.nodes:
            node.restart()

    def repeat_action(self, action: Callable[[], None], pause_s: float) -> None:
        try:
            while not self.stop_event.wait(pause_s):
                with contextlib.suppress(NodeUnavailable):
                    action()
        finally:
            self.stop_event.set()

    def run_client_iteration(self, client: Client) -> None:
        with client.node.client_lock:
            client.run_iteration()

    def can_meet(self, node: Node, peer: Node) -> bool:
        return True

    def run_random_meeting(self, generator: random.Random) -> None:
        if self.profile.is_live:
            time.sleep(2)
            generator.choice(self.proxies).cut_connections()
            return
        node, peer = generator.sample([client.node for client in self.clients.values()], 2)
        if not self.can_meet(node, peer):
            return
        # The last tablet is rarely met, so it falls behind the retention period.
        if self.tablets[-1] in (node, peer) and generator.random() < 0.8:
            return
        byte_limit = generator.choice([NO_BYTE_LIMIT, int(1_500 * 2 ** generator.uniform(0, 6))])
        releases = {node.binary, peer.binary}
        try:
            result = node.meet(peer, generator.random() < 0.6, generator.choice([0, 0, 0, 0.11]), byte_limit)
            self.counts["complete meetings" if result["complete"] else "cut meetings"] += 1
        except ApiError as error:
            self.check_meeting_error(error, releases | {node.binary, peer.binary})

    def check_meeting_error(self, error: ApiError, releases: set[Path]) -> None:
        """`releases` has the binaries of both devices, before and after the meeting."""
        has_two_protocols = len(releases) > 1
        if error.code != "peer_unreachable" and not (error.code == "peer_rejected" and has_two_protocols):
            raise error

    def upgrade_client(self, client: Client) -> None:
        self.injector.upgrade_node(client, self.fleet.binary)
        self.update_reused_ids()

    def list_nodes_to_upgrade(self) -> list[Node]:
        return [node for node in self.fleet.nodes if self.fleet.upgrade_binary not in (None, node.binary)]

    def update_reused_ids(self) -> None:
        """With `PREFIX_IDS`, a snapshot between two devices of release 0.4 loses items."""
        for client in self.clients.values():
            client.reused_ids = DISTINCT_IDS if self.list_nodes_to_upgrade() else PREFIX_IDS

    def list_late_nodes(self) -> list[Node]:
        """The nodes that keep the previous release when the others are upgraded."""
        return []

    def upgrade_under_load(self, binary: Path) -> None:
        """Upgrades one node after another, between the other faults. From 0.4 on, archives come first."""
        nodes = [node for node in self.list_nodes_to_upgrade() if node not in self.list_late_nodes()]
        self.generator.shuffle(nodes)
        if read_release(self.fleet.binary) >= RELEASE_0_4:
            nodes.sort(key=lambda node: node.is_archive)
        self.fleet.binary = binary
        self.upgrade_queue = [self.clients[node.name] for node in nodes]
        while self.upgrade_queue:
            Campaign.run_load(self, 2)

    def inject_random_fault(self) -> None:
        if self.upgrade_queue and self.generator.random() < 0.5:
            self.upgrade_client(self.upgrade_queue.pop())
            return
        self.injector.inject_fault(
            self.generator.choice(COMMON_FAULTS + self.profile.disk_faults), self.victims
        )

    def run_load(self, duration_s: float) -> None:
        actions: list[tuple[Callable[[], None], float]] = [
            (partial(self.run_client_iteration, client), 0.04)
            for client in self.clients.values()
            if client.node not in self.relays
        ]
        for _ in range(3):
            actions.append((partial(self.run_random_meeting, random.Random(self.generator.random())), 0.03))
        actions.append((partial(self.inject_random_fault), 0.25))
        self.run_actions(actions, partial(self.stop_event.wait, duration_s))

    def run_actions(
        self, actions: list[tuple[Callable[[], None], float]], wait: Callable[[], object]
    ) -> None:
        """Repeats each action, with its pause in seconds, until `wait` returns."""
        self.stop_event.clear()
        with ThreadPoolExecutor(len(actions)) as executor:
            futures = [executor.submit(self.repeat_action, *action) for action in actions]
            try:
                wait()
            finally:
                self.stop_event.set()
        # A failure of the fault injector also fails the clients, so it is reported first.
        for future in reversed(futures):
            future.result()

    def run_meeting_round(self) -> list[str]:
        """Every tablet meets every archive, or every tablet if there is none. Returns the failures."""
        pairs = [*itertools.product(self.tablets, self.archives), *itertools.combinations(self.archives, 2)]
        pairs += itertools.product(self.relays, self.archives)
        failures = []
        for node, peer in pairs or itertools.combinations(self.tablets, 2):
            result = node.meet(peer)
            if not result["complete"]:
                failures.append(f"{node.name} with {peer.name}: {result}")
            elif peer.is_archive and not node.is_archive and self.fleet.upgrade_binary in (None, node.binary):
                node.require_caught_up(peer, result)
        return failures

    def compare_devices(self) -> tuple[dict[str, Items], list[str]]:
        """Returns every board, and what is not yet final."""
        boards: dict[str, Items] = {}
        problems = []
        for name, client in self.clients.items():
            shown, status = client.read_boards(), client.node.get_status()
            expected = set(self.boards) if client.node.is_archive else client.replica_set
            problems += [f"{name} lacks {board}" for board in expected - set(shown)]
            problems += [f"{name} has pending {[*tasks]}" for tasks in client.pending_tasks.values() if tasks]
            for board, items in shown.items():
                reference = boards.setdefault(board, items)
                if items != reference:
                    differing = list_differences(items, reference)
                    behind = (decode_ledger(reference) & ~decode_ledger(items)).bit_count()
                    problems.append(
                        f"{name} differs on {board} in {differing[:4]}, {behind} transactions behind"
                    )
            keys = ["needs_snapshots", *["unarchived_count"] * bool(self.archives)]
            # A transaction whose causal past was destroyed with a disk stays held back.
            keys += ["held_back_count"] * ("restore" not in self.profile.disk_faults)
            problems += [f"{name} has {key} {status[key]}" for key in keys if status[key]]
        return boards, problems

    def wait_for_convergence(self) -> dict[str, Items]:
        for filler in self.fleet.directory.glob("*.disk/filler"):
            filler.unlink()
        deadline = time.monotonic() + LIVE_CONVERGENCE_TIMEOUT_S
        previous = None
        for round_index in itertools.count(1):
            if self.profile.is_live:
                time.sleep(2)
            elif not self.archives:
                # Without an archive, a holder that did not write a conflict repairs it after three days.
                for node in self.tablets:
                    node.set_clock((400 + 4 * round_index) * DAY_S)
            failures = [] if self.profile.is_live else self.run_meeting_round()
            boards, problems = self.compare_devices()
            if not failures + problems and boards == previous:
                break
            previous = boards
            has_rounds = round_index < self.profile.max_final_round_count
            has_time = time.monotonic() < deadline if self.profile.is_live else has_rounds
            require(has_time, f"convergent: after {round_index} rounds: {(failures + problems)[:6]}")
        return boards

    def read_refilled_archives(self) -> None:
        """Records a read of each damaged archive. After convergence, its log must have every value again."""
        for client in self.clients.values():
            if client.node.is_archive and client.is_damaged:
                self.history.append("refill", client.node.name)
                client.read_boards()

    def check_idle_days(self, expected: dict[str, Items]) -> None:
        """Expiry and eviction must not change what any board shows."""
        for duration_s in IDLE_DURATIONS_S:
            for client in self.clients.values():
                client.node.advance_clock(duration_s)
            for client in self.clients.values():
                self.injector.compact_history(client)
            for board, items in Campaign.wait_for_convergence(self).items():
                differing = list_differences(items, expected[board])
                require(
                    not differing, f"saved: {differing[:4]} on {board} changed in {duration_s} idle seconds"
                )

    def run(self, duration_s: float) -> Counter[str]:
        """The nodes change to `fleet.upgrade_binary` after the backlog, or during an additional load."""
        self.populate_boards()
        if self.profile.is_live:
            self.connect_mesh()
        try:
            backlog = self.write_backlog() if self.profile.catch_up else None
            if self.fleet.upgrade_binary and backlog:
                self.fleet.upgrade_nodes(self.fleet.upgrade_binary)
                self.update_reused_ids()
            elif self.fleet.upgrade_binary:
                self.run_load(duration_s)
                self.upgrade_under_load(self.fleet.upgrade_binary)
            if backlog and self.profile.catch_up:
                self.profile.catch_up(backlog)
                self.counts += backlog.counts
            self.run_load(duration_s)
            Checker(self.history).check_records()
            boards = self.wait_for_convergence()
            self.read_refilled_archives()
            self.check_idle_days(boards)
            checker = Checker(self.history)
            checker.check_records()
            checker.check_final_state(boards)
        finally:
            self.history.write(self.fleet.directory / "history.jsonl")
        kinds = Counter(record["kind"] for record in self.history.records)
        counts = {name: kinds[name] for name in ("acknowledge", "refuse", "read", "join", "leave")}
        require(counts["acknowledge"], "available: no transaction was acknowledged")
        return self.counts + self.injector.counts + Counter(counts)
