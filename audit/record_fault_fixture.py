#!/usr/bin/env python3
"""Like record_fixture.py, for a fleet that began on release 0.3.0 and has had faults.

Each step states its promised outcome, and the recording fails unless the released binary converges to it.
"""

import dataclasses
import time
from pathlib import Path
from typing import Any

from cases.support import back_up_node, build_create, build_set
from faults import DAY_S
from fleet import Fleet, Node, require
from record_fixture import (
    add_tablet,
    build_add,
    build_delete,
    build_move,
    build_parser,
    record_answers,
    record_fixture,
)


def build_supply(board: str, item: str, count: int) -> dict[str, Any]:
    return build_create(board, item, title=item) | {"counters": {"count": count}}


def wait_for_next_second() -> None:
    """Concurrent writes are ordered by whole seconds."""
    time.sleep(1.1)


@dataclasses.dataclass
class FaultHistory:
    released_binary: Path
    # By board and title: the other fields and the counts that each item must end with.
    outcomes: dict[str, dict[str, dict[str, Any]]] = dataclasses.field(default_factory=dict)

    def write_fleet(self, fleet: Fleet) -> None:
        self.fleet, self.archive = fleet, fleet.add_node("archive", is_archive=True)
        unsent_writes = [
            self.write_separation(),
            self.write_write_offs(),
            self.write_retries(),
            self.write_imports(),
            self.write_under_wrong_clocks(),
        ]
        for node, operations in unsent_writes:
            node.commit(*operations, request_id="unforwarded")

    def create_boards(self, *names: str) -> list[str]:
        return [self.archive.call("POST", "/v1/boards", {"name": name})["id"] for name in names]

    def add_tablets(self, boards: list[str], *names: str) -> list[Node]:
        return [add_tablet(self.fleet, name, self.archive, boards) for name in names]

    def sync_tablets(self, *tablets: Node) -> None:
        for tablet in tablets * 3:
            tablet.sync(self.archive)

    def write_separation(self) -> tuple[Node, list[Any]]:
        """Upgrades the fleet. Two tasks without births merge, and the archive separates them."""
        boards = west, east, ridge, valley = self.create_boards("West", "East", "Ridge", "Valley")
        self.archive.commit(build_create(west, "1", title="first"), build_supply(west, "rope", 9))
        self.archive.commit(build_create(east, "1", title="second"))
        self.archive.commit(*(build_create(west, title, title=title) for title in ("moved", "repaired")))
        self.archive.commit(build_create(west, "2", title="successor"), build_create(east, "2", title="gone"))
        dispatcher, crew = self.add_tablets(boards, "dispatcher", "crew")
        dispatcher.commit(
            build_move(west, "moved", ridge), build_add(west, "rope", -1), request_id="archived"
        )
        dispatcher.commit(build_move(west, "repaired", east), build_delete(east, "2"))
        crew.commit(build_set(west, "repaired", status="stranded"))
        self.sync_tablets(dispatcher, crew)
        [late], [partial] = self.add_tablets(boards, "late"), self.add_tablets([ridge], "partial")
        self.fleet.upgrade_nodes(self.released_binary)

        dispatcher.commit(build_move(west, "1", ridge), build_move(west, "2", east))
        wait_for_next_second()
        crew.commit(build_move(east, "1", ridge))
        self.sync_tablets(dispatcher, crew, partial)
        ids = {item["fields"]["title"]: item_id for item_id, item in crew.read_items(ridge).items()}
        require({"first", "second"} <= set(ids), f"the tasks are not separated: {ids}")
        crew.commit(build_set(ridge, ids["second"], status="separated"), build_set(east, "2", crew=4))
        self.sync_tablets(crew, dispatcher, partial)
        late.commit(build_set(west, "1", status="late"), build_add(west, "rope", -2))
        partial.commit(build_set(ridge, ids["second"], crew=7), build_set(ridge, "moved", crew=8))
        self.outcomes |= {
            west: {"rope": {"count": 6}},
            east: {"repaired": {"status": "stranded"}, "successor": {"crew": 4}},
            ridge: {"first": {"status": "late"}, "second": {"status": "separated", "crew": 7}},
            valley: {"moved": {"crew": 8}},
        }
        return dispatcher, [build_move(ridge, "moved", valley)]

    def write_write_offs(self) -> tuple[Node, list[Any]]:
        """One written-off transaction stays lost, and the author of another reissues it."""
        boards = source, target = self.create_boards("Source", "Target")
        self.archive.commit(build_create(source, "task", title="task", status="open"))
        self.archive.commit(build_supply(source, "foam", 30), build_supply(target, "pumps", 5))
        destroyed, returned = self.add_tablets(boards, "destroyed", "returned")
        witness = add_tablet(self.fleet, "witness", self.archive, [target], "--relay-budget", "0")
        backup = back_up_node(self.archive)
        lost_ids = [
            destroyed.commit(build_move(source, "task", target), build_create(target, "orphan", crew=1)),
            returned.commit(build_add(source, "foam", -4), build_add(target, "pumps", -1)),
        ]
        for node in (returned, destroyed):
            node.sync(self.archive, relay=False)
            node.stop()
            witness.sync(self.archive, relay=False)
        self.archive.replace_directory(backup)
        witness.commit(build_set(target, "task", crew=3), build_set(target, "orphan", title="orphan"))
        witness.sync(self.archive)
        for lost_id in lost_ids:
            self.fleet.run_command("write-off", lost_id, "--yes", "--data-dir", str(self.archive.directory))
        self.sync_tablets(witness)
        returned.start()
        self.sync_tablets(returned, witness)
        self.outcomes |= {
            source: {"task": {"status": "open", "crew": 3}, "foam": {"count": 26}},
            target: {"orphan": {"status": "restored"}, "pumps": {"count": 4}},
        }
        return witness, [build_set(target, "orphan", status="restored")]

    def write_retries(self) -> tuple[Node, list[Any]]:
        """Repeated requests whose compensation is archived, is only on a crew mate, and is not written."""
        [board] = self.create_boards("Cache")
        names = ["compensated", "compensating", "retrying"]
        self.archive.commit(build_supply(board, "hose", 1_000))
        self.archive.commit(*(build_create(board, name, title=name) for name in names))
        mate, *tablets = self.add_tablets([board], "mate", *names)
        backups = [back_up_node(tablet) for tablet in tablets]

        def send_requests() -> None:
            for tablet, amount in zip(tablets, (1, 10, 100), strict=True):
                operations = (
                    build_set(board, tablet.name, status="started"),
                    build_add(board, "hose", -amount),
                )
                tablet.commit(*operations, request_id="start")

        send_requests()
        self.sync_tablets(*tablets, mate)
        mate.commit(*(build_set(board, name, status="done") for name in names))
        self.sync_tablets(mate)
        wait_for_next_second()
        for tablet, backup in zip(tablets, backups, strict=True):
            tablet.replace_directory(backup)
        send_requests()
        self.sync_tablets(tablets[0], mate)
        for _ in range(3):
            tablets[1].sync(mate)
        count = mate.read_items(board)["hose"]["counters"]["count"]
        require(count == 889, f"the count is {count} after two compensations, expected 889")
        self.outcomes[board] = {name: {"status": "done"} for name in names} | {"hose": {"count": 887}}
        return tablets[2], [build_add(board, "hose", -2)]

    def write_imports(self) -> tuple[Node, list[Any]]:
        """Imported items that are edited, moved and deleted, and that lose to concurrent creates."""
        boards = board, other = self.create_boards("Imported", "Assigned")
        [creator] = self.add_tablets(boards, "creator")
        creator.commit(build_create(board, "known", title="known", status="created"))
        creator.commit(build_supply(board, "fuel", 12))
        [offline] = self.add_tablets(boards, "offline-creator")
        offline.commit(build_create(board, "unseen", title="unseen", status="created"))
        wait_for_next_second()
        titles = ["known", "unseen", "unchanged", "edited", "moved", "deleted"]
        rows = [build_create(board, title, title=title, status="imported") for title in titles]
        rows += [build_supply(board, "fuel", 99), build_supply(board, "water", 50)]
        self.archive.call("POST", "/v1/transactions?is_import=true", {"ops": rows})
        self.sync_tablets(creator)
        creator.commit(build_set(board, "edited", status="edited"), build_move(board, "moved", other))
        creator.commit(build_delete(board, "deleted"), build_add(board, "water", -5))
        self.sync_tablets(creator)
        statuses = {"known": "created", "unseen": "created", "unchanged": "imported", "edited": "edited"}
        self.outcomes[board] = {title: {"status": status} for title, status in statuses.items()}
        self.outcomes[board] |= {"fuel": {"count": 11}, "water": {"count": 45}}
        self.outcomes[other] = {"moved": {"status": "imported"}}
        return creator, [build_add(board, "fuel", -1)]

    def write_under_wrong_clocks(self) -> tuple[Node, list[Any]]:
        """Each write follows one from a clock that is further ahead."""
        boards = board, other = self.create_boards("Line", "Staging")
        titles = ["fast", "overwritten", "moved", "slow", "reset", "concurrent"]
        self.archive.commit(*(build_create(board, title, title=title) for title in titles))
        tablets = fast, right, slow = self.add_tablets(boards, "fast-clock", "right-clock", "slow-clock")
        fast.set_clock(3 * DAY_S)
        fast.commit(*(build_set(board, title, status="fast") for title in titles))
        fast.commit(build_move(board, "moved", other))
        fast.set_clock(0)
        self.sync_tablets(*tablets)
        right.commit(build_set(board, "overwritten", status="right"), build_move(other, "moved", board))
        for title, offset_s in (("slow", -20 * DAY_S), ("reset", DAY_S - int(time.time()))):
            slow.set_clock(offset_s)
            slow.commit(build_set(board, title, status=title))
        slow.set_clock(0)
        self.sync_tablets(*tablets)
        slow.commit(build_set(board, "concurrent", status="earlier"))
        wait_for_next_second()
        statuses = ["fast", "right", "fast", "slow", "reset", "later"]
        self.outcomes[board] = {key: {"status": value} for key, value in zip(titles, statuses, strict=True)}
        return right, [build_set(board, "concurrent", status="later")]

    def observe_fleet(self, nodes: dict[str, Node]) -> dict[str, Any]:
        expected = record_answers(nodes, [("crew", "partial")])
        for board, content in expected["converged"].items():
            rows = [item["fields"] | item["counters"] for item in content["items"].values()]
            shown, outcome = {row.pop("title"): row for row in rows}, self.outcomes.get(board, {})
            is_promised = shown == outcome and len(rows) == len(outcome) and not content.get("pending")
            require(is_promised, f"board {board} converges to {content}, expected {outcome}")
        return expected


if __name__ == "__main__":
    parser = build_parser(__doc__)
    parser.add_argument("--first-binary", type=Path, required=True, help="the binary of release 0.3.0")
    arguments = parser.parse_args()
    history = FaultHistory(arguments.binary.resolve())
    record_fixture(arguments.first_binary, arguments.output, history.write_fleet, history.observe_fleet)
