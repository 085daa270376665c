"""One sequential client per device: it reads, follows the change stream, writes, joins and leaves."""

import random
import time
from typing import Any

from fleet import RELEASE_0_4, ApiError, Node, NodeUnavailable, require
from history import History, Items, decode_ledger
from tasks import collect_copies

STATES = ["saved", "forwarded", "archived"]
# Another device's transaction can arrive between a client's read and its commit.
RACE_CODES = {"item_not_found", "item_exists"}
CLOSED_CODES = {"board_closed", "board_not_replicated"}
# Each is a prefix of checked ids, which therefore sort between it and its form with a suffix.
PREFIX_IDS = ["led", "ta", "task", "task-0", "task-1", "task-2"]
DISTINCT_IDS = [f"reused-{index}" for index in range(6)]


class Client:
    def __init__(self, node: Node, history: History, boards: list[str], seed: int) -> None:
        self.node = node
        self.history = history
        self.boards = boards
        self.generator = random.Random(seed)
        self.replica_set: set[str] = set()
        # The boards that this device never leaves, so that each board keeps a holder.
        self.pinned_boards: set[str] = set()
        self.refusal_codes = set(RACE_CODES)
        self.is_damaged = False
        self.restore_count = 0
        # A written-off transaction has the state of its reissue, which starts as `saved`.
        self.has_write_offs = False
        # The ids that every client creates, moves and deletes, so two items of a board can share one.
        self.reused_ids = PREFIX_IDS
        # The length of a random text in each such item.
        self.reused_text_length = 0
        # The share of the operations on other tasks that delete them.
        self.delete_share = 0.01
        # Ages are comparable only while the archives' clocks are right.
        self.records_ages = False
        self.pending_tasks: dict[str, Items] = {}
        self.cursor: tuple[str, int] | None = None
        # The transactions whose request ids the device must remember, with the last state of each.
        self.states: dict[int, str] = {}

    def run_iteration(self) -> None:
        boards = self.read_boards()
        choice = self.generator.random()
        if choice < 0.06 and not self.node.is_archive:
            self.change_replica_set()
        elif choice < 0.16 and self.states:
            self.check_earlier_transaction()
        elif boards:
            self.commit_transaction(self.generate_operations(boards))

    def read_boards(self) -> dict[str, Items]:
        # Releases before 0.4.0 promise nothing for a task while its conflict is open.
        stop_count, records_tasks = self.node.stop_count, self.node.get_release() >= RELEASE_0_4
        details: dict[str, Any] = {}
        if self.records_ages and not self.node.is_archive:
            details["ages"] = self.list_ages()
        response = self.node.call("POST", "/v1/read", {})
        details |= self.describe_time() | {"horizon_s": self.history.get_horizon_s()}
        self.pending_tasks = {
            board: content.get("pending", {}) for board, content in response["boards"].items()
        }
        boards = {board: content["items"] for board, content in response["boards"].items()}
        if self.node.is_archive or self.is_damaged:
            # A device that is replaying its log can show a board from before its first transaction.
            shown = {board: decode_ledger(items) if items else 0 for board, items in boards.items()}
        else:
            require(
                set(boards) <= self.replica_set, f"{self.node.name} shows a board outside its replica set"
            )
            # A board that is created under load can be joined before its first transaction arrives.
            shown = {
                board: decode_ledger(items) if items or board not in self.history.created_boards else 0
                for board, items in boards.items()
            }
            self.forget_left_boards(self.replica_set - set(boards))
        events = self.list_events(response["cursor"])
        if records_tasks and all(boards.values()):
            details["is_archive"] = self.node.is_archive
            details["copies"] = collect_copies(response["boards"])
        self.history.append("read", self.node.name, shown=shown, events=events, **details)
        self.cursor = response["cursor"], stop_count
        return {board: items for board, items in boards.items() if items}

    def forget_left_boards(self, inactive_boards: set[str]) -> None:
        """A tablet leaves a closed board by itself."""
        if closed_boards := inactive_boards & self.history.closed_boards:
            replicated = self.node.call("GET", "/v1/boards?replicated_only=true")["boards"]
            self.replica_set -= closed_boards - {board["id"] for board in replicated}

    def list_ages(self) -> dict[str, int | None]:
        boards = self.node.call("GET", "/v1/boards")["boards"]
        return {board["id"]: board.get("current_as_of_s") for board in boards if board["state"] == "active"}

    def describe_time(self) -> dict[str, float]:
        is_recorded = self.records_ages and self.node.is_archive
        return {"archive_time_s": time.time() + self.node.elapsed_s} if is_recorded else {}

    def list_events(self, last_cursor: str) -> list[Any] | None:
        """The events from the previous read to `last_cursor`, or `None` if they may have expired."""
        if self.cursor is None:
            return None
        cursor, stop_count = self.cursor
        if cursor == last_cursor:
            return []
        try:
            events = self.node.list_changes(cursor)
        except NodeUnavailable:
            return None
        except ApiError as error:
            if error.code == "cursor_expired" and (self.is_damaged or self.node.stop_count != stop_count):
                return None
            raise
        cursors = [event.get("cursor") for event in events]
        if last_cursor in cursors:
            return events[: cursors.index(last_cursor) + 1]
        is_interrupted = self.is_damaged or self.node.stop_count != stop_count
        require(is_interrupted, f"change stream: {self.node.name} lacks the cursor {last_cursor} of a read")
        return None

    def generate_operations(self, boards: dict[str, Items]) -> list[dict[str, Any]]:
        generator, names = self.generator, sorted(boards)
        operations: dict[str, dict[str, Any]] = {}
        for _ in range(generator.randint(1, 3)):
            board, choice = generator.choice(names), generator.random()
            item = generator.choice(sorted({*boards[board], *self.pending_tasks[board]} - {"draws"}))
            operation: dict[str, Any] = {"op": "set", "board": board, "item": item, "fields": {}}
            if choice < 0.08:
                operation.update(op="create", item=generator.choice(self.reused_ids))
                operation["fields"]["author"] = self.node.name
                if self.reused_text_length:
                    operation["fields"]["text"] = generator.randbytes(self.reused_text_length // 2).hex()
            elif item == "ledger" or choice < 0.1:
                length = generator.choice([8] * 30 + [1_000] * 5 + [20_000])
                operation["fields"]["text"] = generator.randbytes(length).hex()
            elif choice < 0.35 and len(names) > 1:
                destination = generator.choice([name for name in names if name != board])
                operation = {"op": "move", "board": board, "item": item, "to": destination}
            elif choice > (0.7 if item in PREFIX_IDS + DISTINCT_IDS else 1 - self.delete_share):
                operation = {"op": "delete", "board": board, "item": item}
            operations[operation["item"]] = operation
        return list(operations.values())

    def call_until_answered(self, method: str, path: str, body: object) -> Any:
        deadline = time.monotonic() + 120
        while True:
            try:
                return self.node.call(method, path, body)
            except NodeUnavailable:
                require(time.monotonic() < deadline, f"{self.node.name} was not restarted within 120 s")
                time.sleep(0.05)

    def send_transaction(self, index: int) -> str:
        body = {"ops": self.history.transactions[index].operations, "request_id": f"request-{index}"}
        return str(self.call_until_answered("POST", "/v1/transactions", body)["id"])

    def commit_transaction(self, operations: list[dict[str, Any]]) -> None:
        index = self.history.begin_transaction(self.node.name, operations)
        transaction = self.history.transactions[index]
        transaction.clock_s = self.node.get_clock_s()
        try:
            transaction_id = self.send_transaction(index)
        except ApiError as error:
            may_be_closed = any(operation["board"] in self.history.closed_boards for operation in operations)
            if error.code not in self.refusal_codes and not (may_be_closed and error.code in CLOSED_CODES):
                raise
            self.history.append("refuse", self.node.name, index=index, code=error.code)
            return
        transaction.id = transaction_id
        transaction.clock_s = min(transaction.clock_s, self.node.get_clock_s())
        self.history.append("acknowledge", self.node.name, index=index, id=transaction_id)
        self.states[index] = "saved"

    def check_earlier_transaction(self) -> None:
        index = self.generator.choice(list(self.states)[-self.generator.choice([5, 5_000]) :])
        expected, actual = self.history.transactions[index].id, self.send_transaction(index)
        require(actual == expected, f"request_id: {self.node.name} returned {actual}, expected {expected}")
        if not self.is_damaged and not self.has_write_offs:
            previous, state = self.states[index], self.node.get_transaction_state(actual)
            require(
                STATES.index(state) >= STATES.index(previous),
                f"transaction state: {actual} on {self.node.name} went from {previous} to {state}",
            )
            self.states[index] = state

    def change_replica_set(self) -> None:
        board = self.generator.choice([board for board in self.boards if board not in self.pinned_boards])
        action = "leave" if board in self.replica_set else "join"
        try:
            self.call_until_answered("PATCH", "/v1/replica-set", {action: [board]})
        except ApiError as error:
            if error.code not in self.refusal_codes:
                raise
            return
        self.replica_set ^= {board}
        self.history.append(action, self.node.name, board=board)

    def list_unarchived(self) -> list[int]:
        """This device's transactions that the loss of its disk may destroy."""
        indexes = [index for index, state in self.states.items() if state != "archived"]
        for index in indexes:
            self.states[index] = self.node.get_transaction_state(str(self.history.transactions[index].id))
        return [index for index in indexes if self.states[index] != "archived"]
