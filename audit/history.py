"""The record of what clients sent and received, and its checker.

Transaction `index` adds bit `index` to the counters of the supply `ledger` on every board that it touches.
So a read returns the exact set of transactions that each board shows, and a set is a Python integer.
"""

import bisect
import dataclasses
import json
import math
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from fleet import Node, require
from tasks import VERSION_FIELDS, TaskChecker, iterate_bits

BITS_PER_COUNTER = 60
Items = dict[str, Any]


def create_marker(board: str, index: int) -> dict[str, Any]:
    counter, bit = divmod(index, BITS_PER_COUNTER)
    return {"op": "add", "board": board, "item": "ledger", "counter": str(counter), "delta": 1 << bit}


def decode_ledger(items: Items) -> int:
    require("ledger" in items, "saved: an active board lacks the item 'ledger'")
    counters = items["ledger"]["counters"].items()
    return sum(value << (BITS_PER_COUNTER * int(name)) for name, value in counters)


def format_bits(mask: int) -> str:
    return f"{mask.bit_count()} transactions {sorted(iterate_bits(mask))[:8]}"


@dataclasses.dataclass
class Transaction:
    device: str
    operations: list[dict[str, Any]]
    id: str | None = None
    # A lower bound of its stamp.
    clock_s: float = 0
    # A lower bound of the causal past, set by the checker.
    past: int = 0


class History:
    def __init__(self) -> None:
        self.lock = threading.Lock()
        # Whether release 0.4.0 or a later one created the tasks.
        self.has_births = True
        self.archives: list[Node] = []
        self.start_s = int(time.time())
        # The first board of each task.
        self.initial_boards: dict[str, str] = {}
        # The boards that were created under load, and those that a client has ever tried to close.
        self.created_boards: list[str] = []
        self.closed_boards: set[str] = set()
        self.transactions: list[Transaction] = []
        self.records: list[dict[str, Any]] = []

    def append(self, kind: str, device: str, **values: Any) -> None:
        self.records.append({"kind": kind, "device": device, **values})

    def get_horizon_s(self) -> float:
        return max((archive.get_horizon_s() for archive in self.archives), default=-math.inf)

    def begin_transaction(self, device: str, operations: list[dict[str, Any]]) -> int:
        """Adds the markers to `operations`, and the transaction's index to its `set` operations."""
        boards = {operation[key] for operation in operations for key in ("board", "to") if key in operation}
        with self.lock:
            index = len(self.transactions)
            for operation in operations:
                if operation["op"] == "set":
                    operation["fields"] |= {"version": index, VERSION_FIELDS[1 + index % 3]: index}
            operations += [create_marker(board, index) for board in sorted(boards)]
            self.transactions.append(Transaction(device, operations))
            self.append("begin", device, index=index, operations=operations)
        return index

    def write(self, path: Path) -> None:
        with path.open("w") as output:
            for record in self.records:
                masks = {board: hex(mask) for board, mask in record.get("shown", {}).items()}
                print(json.dumps({**record, "shown": masks}), file=output)


class Checker:
    """Replays the records in order. Each device has one sequential client."""

    def __init__(self, history: History) -> None:
        self.history = history
        self.transactions = history.transactions
        self.indexes = {entry.id: index for index, entry in enumerate(self.transactions) if entry.id}
        self.touching: dict[str, int] = defaultdict(int)
        self.past: dict[str, int] = defaultdict(int)
        self.backups: dict[str, int] = {}
        self.previous_reads: dict[str, dict[str, int]] = {}
        # Damage is found at any later time, and the device may then show an older state.
        self.damaged: set[str] = set()
        # Damage can remove an expired value from an archive's log, until meetings have refilled that.
        self.incomplete_logs: set[str] = set()
        self.acknowledged = 0
        self.refused = sum(1 << record["index"] for record in history.records if record["kind"] == "refuse")
        self.losable = 0
        self.tasks = TaskChecker(
            dict(history.initial_boards),
            lambda index: self.transactions[index].past,
            self.is_expirable,
            history.has_births,
        )
        self.horizon_s = -math.inf
        # A write-off ends the causal order through its transactions, and removes their effects.
        self.is_order_lost = False
        # For each archive, its reads with the latest time at which each can have been taken.
        self.archive_reads: dict[str, list[tuple[float, dict[str, int]]]] = defaultdict(list)
        for record in history.records:
            if "archive_time_s" in record:
                self.archive_reads[record["device"]].append(
                    (record["archive_time_s"], record.get("shown", {}))
                )

    def is_expirable(self, index: int) -> bool:
        """Whether an archive can have expired a delete of this transaction."""
        return self.transactions[index].clock_s < self.horizon_s + 1

    def check_records(self) -> None:
        id_count = sum(entry.id is not None for entry in self.transactions)
        require(len(self.indexes) == id_count, "two transactions have the same id")
        for position, record in enumerate(self.history.records):
            device = record["device"]
            if device in self.damaged:
                self.past[device] = 0
            match record["kind"]:
                case "begin":
                    self.transactions[record["index"]].past = self.past[device]
                    for operation in record["operations"]:
                        self.touching[operation["board"]] |= 1 << record["index"]
                        if not self.refused >> record["index"] & 1:
                            self.tasks.add_operation(record["index"], operation)
                case "acknowledge":
                    self.acknowledged |= 1 << record["index"]
                    self.past[device] |= 1 << record["index"]
                case "create_board":
                    self.tasks.add_board(record["board"], record["tasks"])
                case "back_up":
                    self.backups[device] = self.past[device]
                case "restore":
                    self.past[device] = 0 if record["is_empty"] else self.backups[device]
                    self.losable |= sum(1 << index for index in record["unarchived"])
                case "destroy":
                    self.losable |= sum(1 << index for index in record["indexes"])
                case "write_off":
                    self.is_order_lost = True
                case "damage":
                    self.damaged.add(device)
                    self.incomplete_logs.add(device)
                case "refill":
                    self.incomplete_logs.discard(device)
                case "read":
                    context = f"record {position}, {device}"
                    self.check_read(context, device, record["shown"])
                    if self.is_order_lost:
                        continue
                    self.horizon_s = max(self.horizon_s, record.get("horizon_s", -math.inf))
                    if "copies" in record:
                        has_whole_log = record.get("is_archive", False) and device not in self.incomplete_logs
                        self.tasks.check_read(context, record["shown"], record["copies"], has_whole_log)
                    self.check_ages(context, record.get("ages", {}), record["shown"])
                    if record["events"] is not None:
                        self.check_events(context, self.previous_reads[device], record)
                    self.previous_reads[device] = record["shown"]

    def check_read(self, context: str, device: str, shown: dict[str, int]) -> None:
        union = 0
        for board, mask in shown.items():
            unexpected = mask & (~self.touching[board] | self.refused)
            require(not unexpected, f"{context}: {board} shows refused or unsent {format_bits(unexpected)}")
            union |= mask
        if self.is_order_lost:
            return
        closure = union
        for index in iterate_bits(union & ~self.past[device]):
            closure |= self.transactions[index].past
        for promise, expected in (("atomic", union), ("causal", closure), ("monotonic", self.past[device])):
            for board, mask in shown.items():
                missing = expected & self.touching[board] & ~mask
                require(not missing, f"{promise}: {context}: {board} lacks {format_bits(missing)}")
        self.past[device] |= closure

    def check_ages(self, context: str, ages: dict[str, float | None], shown: dict[str, int]) -> None:
        """A board has all that one of the archives showed in its last read before `current_as_of_s`."""
        for board, age_s in ages.items():
            if age_s is None or board not in shown or not self.archive_reads:
                continue
            missing_masks = []
            for reads in self.archive_reads.values():
                position = bisect.bisect(reads, age_s, key=lambda read: read[0])
                # An archive rounds an age down by up to 2 s, and can have lost its disk in between.
                nearby = reads[
                    max(position - 1, 0) : bisect.bisect(reads, age_s + 2, key=lambda read: read[0])
                ]
                missing_masks += (
                    [read.get(board, 0) & ~shown[board] for _, read in nearby] if position else [0]
                )
            missing = min(missing_masks)
            require(
                not missing,
                f"age: {context}: {board} is current as of {age_s} without {format_bits(missing)}",
            )

    def check_events(self, context: str, before: dict[str, int], record: dict[str, Any]) -> None:
        """The events between two reads explain exactly their difference."""
        listed, replaced, active = 0, set(), set(before)
        for event in record["events"]:
            replaced |= {*event["replaced_boards"], *event["removed_boards"]}
            active = (active | set(event["replaced_boards"])) - set(event["removed_boards"])
            # Repairs have ids that no client knows.
            for index in (self.indexes[name] for name in event["transactions"] if name in self.indexes):
                require(not listed >> index & 1, f"change stream: {context}: transaction {index} is repeated")
                listed |= 1 << index
        require(active == set(record["shown"]), f"change stream: {context}: the active boards differ")
        for board in active - replaced:
            difference = (record["shown"][board] & ~before[board]) ^ (listed & self.touching[board])
            require(not difference, f"change stream: {context}: {board} differs by {format_bits(difference)}")

    def check_final_state(self, boards: dict[str, Items]) -> None:
        """`boards` is the state on which all devices agree."""
        shown = 0
        for items in boards.values():
            shown |= decode_ledger(items)
        self.check_read("final state", "", {board: decode_ledger(items) for board, items in boards.items()})
        lost = self.acknowledged & ~self.losable & ~shown
        require(not lost, f"saved: the final state lacks {format_bits(lost)}")
        if self.is_order_lost:
            self.check_state_after_write_off(boards, shown)
            return
        writes: dict[tuple[str, bool], dict[int, dict[str, Any]]] = defaultdict(dict)
        for index in iterate_bits(shown):
            for operation in self.transactions[index].operations:
                writes[operation["item"], operation["op"] == "set"][index] = operation
        for task, initial_board in self.tasks.initial_boards.items():
            moves = writes[task, False]
            winners = set(self.select_maximal(moves))
            # A delete that has lost can win only if the move that beat it was destroyed with a disk.
            if set(self.tasks.locations[task].values) <= set(moves):
                winners -= self.tasks.lost_deletes[task]
            expected = {moves[index].get("to") for index in winners} if moves else {initial_board}
            actual: list[str | None] = [board for board, items in boards.items() if task in items]
            require(
                len(actual) <= 1 and (actual or [None])[0] in expected,
                f"conflicts: {task} is on {actual}, expected one of {expected}",
            )
            for board in filter(None, actual):
                version = boards[board][task]["fields"].get("version")
                versions = self.select_maximal(writes[task, True])
                require(
                    version in versions if versions else version is None,
                    f"conflicts: {task} has version {version}, expected one of {versions}",
                )

    def check_state_after_write_off(self, boards: dict[str, Items], shown: int) -> None:
        """Each transaction is whole, and each task is on one board unless a shown transaction deletes it."""
        for board, items in boards.items():
            missing = shown & self.touching[board] & ~decode_ledger(items)
            require(not missing, f"atomic: final state: {board} lacks {format_bits(missing)}")
        for task in self.tasks.initial_boards:
            locations = self.tasks.locations[task].values
            has_delete = any(board is None and shown >> index & 1 for index, board in locations.items())
            actual = [board for board, items in boards.items() if task in items]
            require(len(actual) == 1 or (has_delete and not actual), f"one copy: {task} ends on {actual}")

    def select_maximal(self, writes: dict[int, Any]) -> list[int]:
        dominated = 0
        for index in writes:
            dominated |= self.transactions[index].past
        return [index for index in writes if not dominated >> index & 1]
