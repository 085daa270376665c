"""A campaign in which no tablet ever meets an archive, over more simulated days than the retention period."""

import contextlib
import itertools
import random
import threading
import time
from collections.abc import Callable
from functools import partial

from backlog import Backlog
from campaign import LIVE_CONVERGENCE_TIMEOUT_S, Campaign, Profile
from client import Client
from faults import DAY_S
from fleet import RELEASE_0_4, ApiError, Fleet, Node, require
from history import Items, decode_ledger, format_bits
from proxy import NO_BYTE_LIMIT, Proxy

DAY_COUNT = 14
# Some tablets meet no relay on these days, which outlast the default retention period.
OFFLINE_DAYS = range(2, 11)
# In a campaign with write-offs: the days of the archive's backup, of the loss, and of the first write-off.
BACKUP_DAY, LOSS_DAY, WRITE_OFF_DAY = 3, 6, 9
RELAYS = ("gateway0", "gateway1", "courier")
# One round trip takes the news of a lost disk to the authors, and the next returns their entries.
REFILL_ROUND_TRIP_COUNT = 2


def create_small_budget_profile(*victims: str) -> Profile:
    """Snapshots and refills can exceed the relays' budgets, and then take further round trips."""
    return Profile(
        1,
        ("restore", "empty"),
        victims,
        RELAYS,
        relay_budgets=("250000",),
        max_round_trip_count=16,
        max_final_round_count=24,
    )


CAMP_PROFILES = {
    "gateways": Profile(1, ("restore", "empty"), RELAYS, RELAYS),
    "gateways-tablet-loss": Profile(2, ("restore", "empty"), ("tablet0", "tablet3", "tablet5"), RELAYS),
    "gateways-archive-loss": Profile(1, ("restore", "empty"), ("archive0",), RELAYS),
    "gateways-write-off": Profile(1, relays=RELAYS, has_write_offs=True),
    "gateways-live": Profile(2, ("restore", "empty"), ("archive0",), RELAYS[:2], is_live=True),
    "gateways-small-budget": create_small_budget_profile("archive0"),
    "gateways-small-budget-tablet-loss": create_small_budget_profile("tablet0", "tablet3", "tablet5"),
    "gateways-backlog": Profile(
        1, ("restore", "empty"), RELAYS, RELAYS, catch_up=Backlog.catch_up_in_turn, tasks_per_board=50
    ),
}


class CampCampaign(Campaign):
    """Two camps of three tablets. `gateway0` has a metered uplink, and `gateway1` only a courier.

    In a live campaign both gateways have a metered uplink to each archive.
    """

    def __init__(self, fleet: Fleet, profile: Profile, seed: int) -> None:
        super().__init__(fleet, profile, seed)
        self.day = 0
        self.absentees = self.generator.choice([self.tablets[5:], self.tablets[3:], self.tablets[:3]])
        self.checked_loss_count = 0
        camps = self.tablets[:3], self.tablets[3:]
        self.crew_links = [pair for camp in camps for pair in itertools.combinations(camp, 2)]
        self.camp_links = [
            (tablet, self.relays[index]) for index, camp in enumerate(camps) for tablet in camp
        ]
        self.courier_links = [(courier, self.relays[1]) for courier in self.relays[2:]]
        self.uplinks = list(itertools.product((self.relays[0], self.relays[-1]), self.archives))
        self.archive_links = list(itertools.combinations(self.archives, 2))
        # The courier also uses Wi-Fi at the archive.
        is_courier_metered = profile.is_live or self.generator.random() < 0.5
        self.metered_links = self.uplinks if is_courier_metered else self.uplinks[: len(self.archives)]
        self.is_connected = False
        # On every third seed the archives' clocks jump too.
        for client in self.clients.values():
            client.records_ages = seed % 3 != 0

    def choose_options(self, name: str) -> list[str]:
        budgets = self.profile.relay_budgets if name in RELAYS else ("0", "4000", "60000", "268435456")
        return ["--relay-budget", self.generator.choice(budgets)]

    def is_link_up(self, node: Node, peer: Node) -> bool:
        return self.day not in OFFLINE_DAYS or (node in self.absentees) == (peer in self.absentees)

    def list_links(self) -> list[tuple[Node, Node]]:
        return self.crew_links + self.camp_links + self.courier_links + self.uplinks + self.archive_links

    def create_backlog(self, authors: list[Client], readers: list[Client]) -> Backlog:
        """The backlog reaches the archive through `gateway0`, where the readers also catch up."""
        return Backlog(self.relays[0], authors, readers, [], partial(self.relays[0].sync, self.archives[0]))

    def list_late_nodes(self) -> list[Node]:
        return self.absentees

    def connect_mesh(self) -> None:
        def get_target(node: Node, peer: Node) -> tuple[str, int] | None:
            return peer.listen_address if self.is_link_up(node, peer) else None

        for link in self.list_links():
            is_metered = link in self.metered_links
            shape = (0.2, 100_000) if is_metered else (0.0, 1e9)
            self.proxies.append(Proxy(partial(get_target, *link), *shape))
            link[0].options += ["--metered-peer" if is_metered else "--peer", self.proxies[-1].address]
        for node in self.fleet.nodes:
            node.restart()
        self.is_connected = True

    def run_meeting(self, node: Node, peer: Node, proxy: Proxy) -> bool:
        """Returns whether the meeting completed."""
        with contextlib.closing(proxy):
            is_metered = (node, peer) in self.metered_links and node.get_release() >= RELEASE_0_4
            result = node.dial_metered(proxy.address) if is_metered else node.dial_address(proxy.address)
        self.history.append("meet", node.name, peer=peer.name, day=self.day, result=result)
        return bool(result["complete"])

    def run_random_meeting(self, generator: random.Random) -> None:
        if self.profile.is_live:
            time.sleep(2)
            proxy = generator.choice(self.proxies)
            if generator.random() < 0.5:
                proxy.cut_connections()
            else:
                proxy.stall(generator.randrange(2), 3)
            return
        node, peer = generator.choice(self.list_links() + self.courier_links + self.uplinks)
        if not self.is_link_up(node, peer):
            return
        byte_limit = generator.choice([NO_BYTE_LIMIT, int(1_500 * 2 ** generator.uniform(0, 6))])
        proxy = Proxy(lambda: peer.listen_address, generator.choice([0, 0, 0.11]), byte_limit=byte_limit)
        if generator.random() < 0.15:
            # One direction goes silent within the meeting, and the link is then cut or recovers.
            delay_s = generator.uniform(0, 0.1)
            threading.Timer(delay_s, proxy.stall, (generator.randrange(2), 0.6)).start()
            if generator.random() < 0.5:
                threading.Timer(delay_s + 0.5, proxy.cut_connections).start()
            self.counts["stalls"] += 1
        releases = {node.binary, peer.binary}
        try:
            self.counts["complete meetings" if self.run_meeting(node, peer, proxy) else "cut meetings"] += 1
        except ApiError as error:
            self.check_meeting_error(error, releases | {node.binary, peer.binary})

    def run_meeting_round(self) -> list[str]:
        """One round trip of both chains. Returns the failures."""
        upward = self.camp_links + self.courier_links
        links = upward + self.archive_links + self.uplinks + self.archive_links + upward[::-1]
        return [
            f"{node.name} with {peer.name} is incomplete"
            for node, peer in links
            if self.is_link_up(node, peer)
            and not self.run_meeting(node, peer, Proxy(partial(getattr, peer, "listen_address")))
        ]

    def start_next_day(self) -> None:
        """Also corrects the clocks that faults have shifted."""
        self.day += 1
        for node in self.fleet.nodes:
            node.advance_clock(DAY_S)
            if self.day == OFFLINE_DAYS.stop and node in self.list_nodes_to_upgrade():
                self.upgrade_client(self.clients[node.name])
        if self.is_connected and self.day == OFFLINE_DAYS.start:
            for link, proxy in zip(self.list_links(), self.proxies, strict=True):
                if not self.is_link_up(*link):
                    proxy.cut_connections()

    def run_load(self, duration_s: float) -> None:
        """With an upgrade, the previous release gets the first days, and the absentees until they return."""
        is_previous_release = self.fleet.is_upgrade_pending()
        while self.day < (DAY_COUNT // 3 if is_previous_release else DAY_COUNT):
            self.start_next_day()
            if self.profile.has_write_offs and not is_previous_release:
                self.lose_transactions()
            super().run_load(duration_s / 8)
            is_due = self.day == OFFLINE_DAYS.stop or self.generator.random() < 0.3
            is_blocked = self.profile.has_write_offs and self.day >= LOSS_DAY
            if is_due and not is_previous_release and not is_blocked:
                self.check_round_trip()

    def list_undelivered(self, expected: dict[str, int]) -> list[str]:
        problems = []
        for tablet, gateway in self.camp_links:
            if self.is_link_up(tablet, gateway):
                shown = tablet.call("POST", "/v1/read", {})["boards"]
                for board in self.clients[tablet.name].replica_set & set(expected):
                    if board not in shown:
                        problems.append(f"{tablet.name} is still joining {board}")
                    elif missing := expected[board] & ~decode_ledger(shown[board]["items"]):
                        problems.append(f"{tablet.name} lacks {format_bits(missing)} on {board}")
        return problems

    def check_round_trip(self) -> None:
        """What an archive shows must reach every tablet in bounded round trips, while the clients write."""
        archive = self.clients[self.archives[-1].name]
        expected = {board: decode_ledger(items) for board, items in archive.read_boards().items()}
        loss_count = self.injector.archive_loss_count
        is_refilling = loss_count > self.checked_loss_count
        max_count = self.profile.max_round_trip_count + REFILL_ROUND_TRIP_COUNT * is_refilling
        # The entries of absentees are missing from a refill until they return.
        if loss_count and self.day in OFFLINE_DAYS and len(self.archives) == 1:
            return
        self.checked_loss_count = loss_count

        def require_delivery() -> None:
            deadline = time.monotonic() + LIVE_CONVERGENCE_TIMEOUT_S
            count = 0
            while problems := self.list_undelivered(expected):
                has_time = time.monotonic() < deadline if self.profile.is_live else count < max_count
                require(has_time, f"round trip: day {self.day}, after {count} attempts: {problems[:6]}")
                count += 1
                if self.profile.is_live:
                    time.sleep(0.5)
                    continue
                failures = self.run_meeting_round()
                require(not failures, f"round trip: day {self.day}: {failures}")
            if not self.profile.is_live and not is_refilling:
                self.counts[f"deliveries in {count} round trips"] += 1

        def commit_transaction(client: Client) -> None:
            if boards := client.read_boards():
                client.commit_transaction(client.generate_operations(boards))

        writers: list[tuple[Callable[[], None], float]] = [
            (partial(commit_transaction, client), 0.3) for client in self.clients.values()
        ]
        self.run_actions(writers, require_delivery)

    def lose_transactions(self) -> None:
        """An author loses its disk and the archive is restored, after a compaction everywhere."""
        archive, author = self.clients["archive0"], self.clients["tablet0"]
        if author.node in self.absentees:
            author = self.clients["tablet3"]
        if self.day >= BACKUP_DAY and self.day < LOSS_DAY and not self.injector.backups:
            self.injector.restore_backup(archive)
        elif self.day == LOSS_DAY:
            for _ in range(2):
                self.run_meeting_round()
            for node in self.fleet.nodes:
                node.compact()
            for client in (archive, author):
                self.history.append("destroy", client.node.name, indexes=list(client.states))
            self.injector.empty_disk(author)
            self.injector.restore_backup(archive)
        elif self.day >= WRITE_OFF_DAY:
            self.write_off_missing()

    def write_off_missing(self) -> None:
        """Also writes off entries that are only late, which must then return."""
        archive = self.archives[0]
        for missing in archive.get_status()["missing"]:
            self.history.append("write_off", archive.name, **missing)
            for client in self.clients.values():
                client.has_write_offs = True
            self.fleet.run_command(
                "write-off", missing["first"], missing["last"], "--yes", "--data-dir", str(archive.directory)
            )
            self.counts["write-offs"] += 1

    def wait_for_convergence(self) -> dict[str, Items]:
        self.start_next_day()
        # An idle live session renews an age only after minutes.
        for proxy in self.proxies:
            proxy.cut_connections()
        if self.profile.has_write_offs:
            for _ in range(1 + REFILL_ROUND_TRIP_COUNT):
                self.run_meeting_round()
                self.write_off_missing()
        boards = super().wait_for_convergence()
        self.check_ages()
        return boards

    def check_ages(self) -> None:
        """The last round trips started today, and every clock is right."""
        today_s = self.day * DAY_S + self.history.start_s
        deadline = time.monotonic() + LIVE_CONVERGENCE_TIMEOUT_S * self.profile.is_live
        for tablet in self.tablets:
            while any((age_s or 0) < today_s for age_s in self.clients[tablet.name].list_ages().values()):
                require(time.monotonic() < deadline, f"age: {tablet.name} is not current as of {today_s}")
                time.sleep(0.5)
