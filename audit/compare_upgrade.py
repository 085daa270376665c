#!/usr/bin/env python3
"""Lets released binaries write a fleet, upgrades it, and compares every item before and after.

The fleet runs each of `--releases` in turn, and then `--binary`. Each item has a unique `title`, by which a
model follows what the clients have asked for. The run fails if:

- a device of a settled fleet with unique ids shows another item at its first read after the upgrade;
- two holders of a board differ at the end, or a task stays pending;
- with unique ids, an item differs from the model at the end;
- with `--id-count`, an item that was as in the model is shown twice at the end, or a settled fleet loses it.

Earlier releases merged items with one id, so with `--id-count` a client can have addressed a mixture of two.
The model cannot judge those, nor two creates of one id on one board, which are one item if they are
concurrent. It counts the other differences as `wrong_unambiguous`.
"""

import argparse
import itertools
import json
import random
import signal
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from fleet import ApiError, Fleet, Node, Violation, require

# The board, the fields and the counters of an item.
ItemState = tuple[str, dict[str, Any], dict[str, int]]
# The items and the pending tasks of each board.
Boards = dict[str, dict[str, Any]]

BURST_LENGTH = 8
MAX_SETTLING_ROUND_COUNT = 12
# A holder that is no author of a conflict repairs it after at most this time.
REPAIR_DELAY_S = 73 * 3_600


def read_boards(node: Node, boards: list[str] | None = None) -> Boards:
    shown = node.call("POST", "/v1/read", {"boards": boards} if boards else {})["boards"]
    return {
        board: {
            "items": {key: (item["fields"], item["counters"]) for key, item in content["items"].items()},
            "pending": content.get("pending", {}),
        }
        for board, content in shown.items()
    }


def list_titles(boards: Boards) -> set[str]:
    shown = [fields for content in boards.values() for fields, _ in content["items"].values()]
    pending = [task["fields"] for content in boards.values() for task in content["pending"].values()]
    return {fields["title"] for fields in shown + pending if "title" in fields}


def list_conflicts(node: Node) -> set[tuple[str, str, str]]:
    conflicts = node.call("GET", "/v1/conflicts")["conflicts"]
    return {(conflict["type"], conflict["item"], conflict.get("to") or "") for conflict in conflicts}


class Run:
    def __init__(self, options: argparse.Namespace, seed: int, directory: Path) -> None:
        self.options, self.generator = options, random.Random(seed)
        self.fleet = Fleet(options.releases[0], directory)
        self.replica_sets: dict[Node, list[str]] = {}
        self.model: dict[str, ItemState] = {}
        self.deleted_titles: set[str] = set()
        self.traces: defaultdict[str, list[str]] = defaultdict(list)
        self.ambiguous_titles: set[str] = set()
        # The title on which each field value was written, and the titles created with each board and id.
        self.value_titles: dict[str, str] = {}
        self.created_titles: defaultdict[tuple[str, str], set[str]] = defaultdict(set)
        # The boards to which a client has taken each title.
        self.title_boards: defaultdict[str, set[str]] = defaultdict(set)
        self.clock_offset_s = 0
        self.counts: Counter[str] = Counter()

    def create_fleet(self) -> None:
        options, fleet = self.options, self.fleet
        for index in range(max(options.archives, 1)):
            fleet.add_node(f"hub{index}", "--retention-s", str(10**9), is_archive=options.archives > 0)
        boards = [fleet.nodes[0].create_board() for _ in range(options.boards)]
        self.replica_sets = dict.fromkeys(fleet.nodes, boards)
        # No tablet stores this board, so a tablet that knows an archive cannot translate its log.
        self.commit_operations(fleet.nodes[0], [self.build_create(fleet.nodes[0].create_board())])
        # One transaction for several boards gives tasks with equal ids equal stamps.
        for start in range(0, len(boards), 3):
            pairs = [(board, index) for board in boards[start : start + 3] for index in range(options.items)]
            creates = {
                (create["board"], create["item"]): create
                for create in (self.build_create(board) for board, _ in pairs)
            }
            self.commit_operations(fleet.nodes[0], list(creates.values()))
        for node in fleet.nodes[1:]:
            node.sync_directly(fleet.nodes[0])
        for index in range(options.tablets):
            tablet = fleet.add_node(f"tablet{index}")
            self.replica_sets[tablet] = self.generator.sample(boards, options.boards_per_tablet)
            tablet.join_boards(*self.replica_sets[tablet])
            self.run_meeting(tablet, fleet.nodes[0])

    def build_create(self, board: str) -> dict[str, Any]:
        self.counts["creates"] += 1
        title, id_count = f"title-{self.counts['creates']}", self.options.id_count
        item = str(self.generator.randrange(id_count)) if id_count else f"item-{self.counts['creates']}"
        counters = {"count": 1_000} if self.generator.random() < 0.2 else {}
        fields = {"title": title, "status": "open"}
        return {"op": "create", "board": board, "item": item, "fields": fields, "counters": counters}

    def commit_operations(self, node: Node, operations: list[dict[str, Any]]) -> None:
        """Each operation but a create has the `title` of its item, which the request leaves out."""
        titles = [operation.pop("title", None) or operation["fields"]["title"] for operation in operations]
        try:
            node.commit(*operations)
        except ApiError as error:
            require(error.code in ("item_exists", "item_not_found", "wrong_item_kind"), str(error))
            return
        self.counts["transactions"] += 1
        for title, operation in zip(titles, operations, strict=True):
            self.traces[operation["item"].split("~")[0]].append(
                f"{node.get_release()} {node.name} {title} {operation}"
            )
            self.record_origins(title, operation)
            board, fields, counters = self.model.get(
                title, (operation["board"], {}, operation.get("counters", {}))
            )
            if operation["op"] == "add":
                counters = {"count": counters.get("count", 0) + operation["delta"]}
            elif operation["op"] == "delete":
                self.deleted_titles.add(title)
            elif operation["op"] == "move":
                self.deleted_titles.discard(title)
            self.model[title] = (operation.get("to", board), fields | operation.get("fields", {}), counters)

    def record_origins(self, title: str, operation: dict[str, Any]) -> None:
        self.title_boards[title].add(operation.get("to") or operation["board"])
        if operation["op"] == "set":
            self.value_titles.update(dict.fromkeys(operation["fields"].values(), title))
        elif operation["op"] == "create":
            titles = self.created_titles[operation["board"], operation["item"]]
            titles.add(title)
            self.ambiguous_titles |= titles if len(titles) > 1 else set()

    def record_mixture(self, item: str, shown: ItemState) -> None:
        """Marks the titles in `item` as ambiguous if it has the values, kind or board of another item."""
        board, fields, counters = shown
        title = fields["title"]
        has_own_values = all(self.value_titles.get(value, title) == title for value in fields.values())
        if not (
            has_own_values
            and bool(counters) == bool(self.model[title][2])
            and board in self.title_boards[title]
        ):
            for (_, other), titles in self.created_titles.items():
                if other == item.split("~")[0]:
                    self.ambiguous_titles |= {name for name in titles if board in self.title_boards[name]}
            self.ambiguous_titles.add(title)
            self.ambiguous_titles |= {
                self.value_titles[value] for value in fields.values() if value in self.value_titles
            }

    def set_clock(self, node: Node) -> None:
        """Call it before meetings too: release 0.3.0 keeps the lead of a stamp ahead of its clock."""
        node.advance_clock(self.clock_offset_s - node.elapsed_s)

    def write_burst(self, node: Node) -> None:
        """Each burst has later stamps than all before it, so the model applies them in their real order."""
        self.clock_offset_s += 2
        self.set_clock(node)
        generator, boards = self.generator, self.generator.sample(self.replica_sets[node], 3)
        for _ in range(BURST_LENGTH):
            shown = read_boards(node, boards)
            items: list[Any] = [(board, *item) for board in boards for item in shown[board]["items"].items()]
            operations = [self.build_create(generator.choice(boards))] if generator.random() < 0.15 else []
            for board, item, (fields, counters) in generator.sample(
                items, min(len(items), generator.randint(1, 3))
            ):
                self.record_mixture(item, (board, fields, counters))
                target = {"board": board, "item": item, "title": fields["title"]}
                value = f"value-{self.counts['transactions']}-{len(operations)}"
                edit = {
                    "op": "set",
                    **target,
                    "fields": {generator.choice(["status", "crew", "note"]): value},
                }
                move = {
                    "op": "move",
                    **target,
                    "to": generator.choice([other for other in boards if other != board]),
                }
                change = {"op": "add", **target, "counter": "count", "delta": -1} if counters else move
                choices = [[edit], [change], [edit, change], [{"op": "delete", **target}]]
                operations += generator.choices(choices, [8, 8, 2, 1])[0]
            if operations:
                self.commit_operations(node, operations)

    def run_meeting(self, node: Node, peer: Node) -> None:
        """Without relay data, a tablet lacks the history of other boards, as in a large fleet."""
        self.set_clock(node)
        self.set_clock(peer)
        is_relaying = not self.options.archives or (node.is_archive and peer.is_archive)
        node.dial_address(peer.get_status()["listen_address"], relay=is_relaying or self.options.relay)

    def run_workload(self, transaction_count: int) -> None:
        nodes, generator = self.fleet.nodes, self.generator
        for _ in range(transaction_count // BURST_LENGTH):
            self.write_burst(generator.choice(nodes))
            node = generator.choice(nodes)
            peer = generator.choice(
                nodes[: max(self.options.archives, 1)] if generator.random() < 0.5 else nodes
            )
            if node != peer and node.binary == peer.binary:
                self.run_meeting(node, peer)

    def settle_fleet(self) -> None:
        hub, *others = self.fleet.nodes
        previous = None
        for _ in range(MAX_SETTLING_ROUND_COUNT):
            self.clock_offset_s += 2 if self.options.archives else REPAIR_DELAY_S
            for node in others:
                self.run_meeting(node, hub)
            shown = [read_boards(node) for node in self.fleet.nodes]
            if shown == previous:
                return
            previous = shown
        raise Violation(f"the boards still change after {MAX_SETTLING_ROUND_COUNT} rounds of meetings")

    def upgrade_node(self, node: Node, binary: Path) -> None:
        before, conflicts = read_boards(node), list_conflicts(node)
        node.stop(self.generator.choice([signal.SIGKILL, signal.SIGTERM]))
        node.binary, start_s = binary, time.monotonic()
        node.start()
        self.set_clock(node)
        if binary != self.options.binary:
            return
        self.counts["max_start_ms"] = max(
            self.counts["max_start_ms"], int(1_000 * (time.monotonic() - start_s))
        )
        after = read_boards(node)
        listed = list_conflicts(node)
        self.counts.update(
            conflicts=len(conflicts),
            conflicts_added=len(listed - conflicts),
            conflicts_removed=len(conflicts - listed),
        )
        hidden = list_titles(before) - list_titles(after) - self.deleted_titles
        self.counts["items_hidden_at_first_read"] += sum(self.model[title][0] in after for title in hidden)
        for board, content in before.items():
            items, upgraded = content["items"], after[board]["items"]
            changed = [key for key in items | upgraded if items.get(key) != upgraded.get(key)]
            self.counts.update(copies_compared=len(items), copies_changed_at_first_read=len(changed))
            is_exact = not (self.options.id_count or self.options.unsettled)
            require(
                not (changed and is_exact), f"the upgrade of {node.name} has changed the items {changed[:4]}"
            )

    def list_wrong_titles(self) -> dict[str, list[ItemState]]:
        """For each title whose items on the first node differ from the model, those items."""
        copies: dict[str, list[ItemState]] = {title: [] for title in self.model}
        for board, content in read_boards(self.fleet.nodes[0]).items():
            for fields, counters in content["items"].values():
                copies.setdefault(fields.get("title", ""), []).append((board, fields, counters))
        expected = {title: [item] for title, item in self.model.items() if title not in self.deleted_titles}
        return {title: items for title, items in copies.items() if items != expected.get(title, [])}

    def check_outcome(self, wrong_before: dict[str, list[ItemState]]) -> None:
        expected = read_boards(self.fleet.nodes[0])
        for node in self.fleet.nodes:
            for board, content in read_boards(node).items():
                require(
                    not content["pending"],
                    f"{node.name} has the pending tasks {content['pending']} on {board}",
                )
                items, others = content["items"], expected[board]["items"]
                differing = [
                    (key, items.get(key), others.get(key))
                    for key in items | others
                    if items.get(key) != others.get(key)
                ]
                require(not differing, f"{node.name} differs from the first node on {board}: {differing[:2]}")
        wrong = self.list_wrong_titles()
        newly_wrong = {title: items for title, items in wrong.items() if title not in wrong_before}
        unambiguous = sorted(wrong.keys() - self.ambiguous_titles)
        self.counts.update(items=len(self.model), wrong_after=len(wrong))
        self.counts.update(ambiguous=len(self.ambiguous_titles), wrong_unambiguous=len(unambiguous))
        if not self.options.unsettled:
            self.counts.update(wrong_before=len(wrong_before), newly_wrong=len(newly_wrong))
        for title, items in (newly_wrong if self.options.id_count else wrong).items():
            modeled = None if title in self.deleted_titles else self.model.get(title)
            message = f"{title} is {items}, expected {modeled}"
            if self.options.verbose:
                traces = [
                    trace for trace in self.traces.values() if any(f" {title} " in line for line in trace)
                ]
                print(message, *itertools.chain(*traces), sep="\n  ")
            require(
                self.options.id_count and (len(items) == 1 or (self.options.unsettled and not items)), message
            )

    def compare_upgrade(self) -> None:
        options, nodes = self.options, self.fleet.nodes
        self.create_fleet()
        for binary in [*options.releases[1:], options.binary]:
            self.run_workload(options.transactions)
            if not options.unsettled:
                self.settle_fleet()
            wrong_before = self.list_wrong_titles()
            for node in self.generator.sample(nodes, len(nodes)):
                self.upgrade_node(node, binary)
                self.run_workload(options.transactions // len(nodes) if options.unsettled else 0)
        self.settle_fleet()
        self.check_outcome(wrong_before)
        self.fleet.check_logs()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--binary", type=Path, required=True, help="the binary under test")
    parser.add_argument(
        "--releases", type=Path, nargs="+", required=True, help="released binaries, oldest first"
    )
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--archives", type=int, default=1)
    parser.add_argument("--tablets", type=int, default=6)
    parser.add_argument("--boards", type=int, default=9)
    parser.add_argument("--boards-per-tablet", type=int, default=4)
    parser.add_argument("--items", type=int, default=10, help="initial items on each board")
    parser.add_argument("--transactions", type=int, default=400, help="under each release")
    parser.add_argument(
        "--id-count", type=int, default=0, help="draw ids from this many; 0 makes them unique"
    )
    parser.add_argument(
        "--unsettled", action="store_true", help="upgrade with unsent edits, while clients write"
    )
    parser.add_argument("--relay", action="store_true", help="let tablets exchange relay data")
    parser.add_argument(
        "--verbose", action="store_true", help="print the history of each item that has become wrong"
    )
    return parser.parse_args()


def main() -> int:
    options, failure_count = parse_options(), 0
    for seed in options.seeds:
        with tempfile.TemporaryDirectory(prefix="compare-upgrade-") as directory:
            run, failure = Run(options, seed, Path(directory)), None
            try:
                run.compare_upgrade()
            except (Violation, ApiError) as error:
                failure, failure_count = str(error), failure_count + 1
            finally:
                run.fleet.close()
        print(json.dumps({"seed": seed, "failure": failure, **run.counts}), flush=True)
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
