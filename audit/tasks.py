"""Checks each task in each read, also while its conflicts are open.

A `set` writes its transaction's index into fields, so a read names the write that each value comes from.
A device has *applied* an operation if the ledger of a board that the operation names shows its transaction.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from fleet import require

# Each `set` writes the first and one of the others, so concurrent ones both conflict and merge.
VERSION_FIELDS = ("version", "version-0", "version-1", "version-2")


class Copy(NamedTuple):
    """A task as one board shows it or lists it as pending."""

    board: str
    versions: dict[str, int]
    # `None` unless the copy is pending.
    missing_fields: list[str] | None


def iterate_bits(mask: int) -> Iterator[int]:
    while mask:
        index = mask.bit_length() - 1
        yield index
        mask ^= 1 << index


def collect_copies(boards: dict[str, Any]) -> dict[str, list[Copy]]:
    """`boards` is that key of a response to `POST /v1/read`."""
    copies = defaultdict(list)
    for board, content in boards.items():
        for name, item in [*content["items"].items(), *content.get("pending", {}).items()]:
            versions = {field: item["fields"][field] for field in VERSION_FIELDS if field in item["fields"]}
            copies[name].append(Copy(board, versions, item.get("missing_fields")))
    return dict(copies)


class Register:
    """The writes to one field of a task, or to its location."""

    def __init__(self) -> None:
        self.values: dict[int, object] = {}
        self.masks_by_board: dict[str, int] = defaultdict(int)

    def add_write(self, index: int, value: object, *boards: str) -> None:
        self.values[index] = value
        for board in boards:
            self.masks_by_board[board] |= 1 << index

    def select_applied(self, shown: dict[str, int]) -> int:
        applied = 0
        for board, mask in self.masks_by_board.items():
            applied |= mask & shown.get(board, 0)
        return applied


class TaskChecker:
    def __init__(
        self,
        initial_boards: dict[str, str],
        get_past: Callable[[int], int],
        is_expirable: Callable[[int], bool],
        has_births: bool,
    ) -> None:
        self.initial_boards = initial_boards
        self.board_count = len(set(initial_boards.values()))
        self.get_past = get_past
        self.is_expirable = is_expirable
        self.has_births = has_births
        self.locations: dict[str, Register] = defaultdict(Register)
        self.fields: dict[tuple[str, str], Register] = defaultdict(Register)
        # The deletes of each task that a device had applied while it showed that task.
        self.lost_deletes: dict[str, set[int]] = defaultdict(set)

    def add_board(self, board: str, tasks: list[str]) -> None:
        self.initial_boards.update(dict.fromkeys(tasks, board))
        self.board_count += 1

    def add_operation(self, index: int, operation: dict[str, Any]) -> None:
        task, board = operation["item"], operation["board"]
        if operation["op"] == "set":
            for field in operation["fields"]:
                self.fields[task, field].add_write(index, index, board)
        elif operation["op"] in ("move", "delete"):
            self.locations[task].add_write(index, operation.get("to"), board, operation.get("to", board))

    def has_expirable_delete(self, task: str) -> bool:
        """If a move beats such a delete, only an archive may have the values that the move lacks."""
        return any(
            board is None and self.is_expirable(index) for index, board in self.locations[task].values.items()
        )

    def find_overwritten(self, applied: int) -> int:
        overwritten = 0
        for index in iterate_bits(applied):
            if not overwritten >> index & 1:
                overwritten |= self.get_past(index)
        return overwritten

    def check_read(
        self, context: str, shown: dict[str, int], copies: dict[str, list[Copy]], has_whole_log: bool
    ) -> None:
        for task, initial_board in self.initial_boards.items():
            problem = self.find_problem(task, initial_board, shown, copies.get(task, []), has_whole_log)
            require(not problem, f"{problem} in {context}")

    def may_withhold(self, task: str, board: str, shown: dict[str, int]) -> bool:
        """Whether the task has not left `board` itself, and its moves involve a board that is not stored."""
        location = self.locations[task]
        if set(location.masks_by_board) <= set(shown):
            return False
        applied = location.select_applied({board: shown[board]})
        current = applied & ~self.find_overwritten(applied)
        return any(location.values[index] == board for index in iterate_bits(current))

    def find_problem(
        self, task: str, initial_board: str, shown: dict[str, int], copies: list[Copy], has_whole_log: bool
    ) -> str | None:
        certain_copies = [
            copy
            for copy in copies
            if copy.missing_fields is None or not self.may_withhold(task, copy.board, shown)
        ]
        # Without a birth, a device cannot tell two copies from two tasks, so it lists the older as pending.
        if len(copies if self.has_births else certain_copies) > 1:
            return f"one copy: {task} is shown as {copies}"
        location = self.locations[task]
        applied = location.select_applied(shown)
        overwritten = self.find_overwritten(applied)
        # A repair can bring news of a move between boards that are not stored. `None` is any of those.
        expected = {
            board if board in shown else None
            for index, board in location.values.items()
            if not overwritten >> index & 1 and (board not in shown or applied >> index & 1)
        }
        if not applied:
            expected.add(initial_board if initial_board in shown else None)
        actual: set[str | None] = {copy.board for copy in certain_copies or copies}
        if not certain_copies:
            actual.add(None)
        if not actual & expected:
            return f"location: {task} is on {actual}, expected one of {expected},"
        if self.has_births and any(copy.missing_fields is None for copy in copies):
            self.lost_deletes[task].update(
                index for index in iterate_bits(applied) if location.values[index] is None
            )
        for copy in copies:
            # Translation gives every task a birth, so an upgraded archive expires those of any release.
            may_need_archive = not has_whole_log and copy.missing_fields and self.has_expirable_delete(task)
            if copy.missing_fields is not None and len(shown) >= self.board_count and not may_need_archive:
                return f"pending: {task} lacks {copy.missing_fields}, although every board is stored,"
            for field in set(VERSION_FIELDS) - set(copy.missing_fields or []):
                register, version = self.fields[task, field], copy.versions.get(field)
                applied = register.select_applied(shown)
                if version is None:
                    is_current = not applied
                else:
                    is_current = (
                        version in register.values and not self.find_overwritten(applied) >> version & 1
                    )
                if not is_current:
                    return f"overwritten: {task} has {field} {version} after {[*iterate_bits(applied)][:8]}"
        return None
