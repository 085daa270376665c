"""The checker must reject a history that breaks each promise."""

import unittest
from typing import Any

from fleet import Violation
from history import Checker, History, Items


def create_history() -> History:
    """Transaction 0 moves a task from X to Y. Transaction 1 follows it on Z."""
    history = History()
    move = {"op": "move", "board": "X", "item": "task", "to": "Y"}
    for operation in (move, {"op": "set", "board": "Z", "item": "ledger", "fields": {}}):
        index = history.begin_transaction("author", [operation])
        history.transactions[index].id = f"id-{index}"
        history.append("acknowledge", "author", index=index)
    return history


def create_board(mask: int, *tasks: str) -> Items:
    return {"ledger": {"counters": {"0": mask}}} | {task: {"fields": {}} for task in tasks}


class CheckerTest(unittest.TestCase):
    def check_reads(self, *reads: dict[str, int], events: list[Any] | None = None) -> None:
        history = create_history()
        for index, shown in enumerate(reads):
            history.append("read", "reader", shown=shown, events=events if index else None)
        Checker(history).check_records()

    def test_rejects_wrong_reads(self) -> None:
        self.check_reads({"X": 0, "Z": 0}, {"X": 1, "Y": 1, "Z": 2})
        wrong_reads = {
            "atomic": [{"X": 1, "Y": 0}],
            "causal": [{"X": 0, "Z": 2}],
            "monotonic": [{"X": 1}, {"Y": 0}],
            "unsent": [{"X": 2}],
        }
        for promise, reads in wrong_reads.items():
            with self.subTest(promise), self.assertRaisesRegex(Violation, promise):
                self.check_reads(*reads)

    def test_rejects_missing_and_repeated_events(self) -> None:
        event = {"transactions": ["id-0"], "replaced_boards": [], "removed_boards": []}
        self.check_reads({"X": 0}, {"X": 1}, events=[event])
        for events in ([], [event, event]):
            with self.assertRaisesRegex(Violation, "change stream"):
                self.check_reads({"X": 0}, {"X": 1}, events=events)

    def test_rejects_wrong_final_states(self) -> None:
        checker = Checker(create_history())
        checker.check_records()
        boards = {"X": create_board(1), "Y": create_board(1, "task"), "Z": create_board(2)}
        for promise, change in (("saved", {"Z": create_board(0)}), ("conflicts", {"X": boards["Y"]})):
            checker.past.clear()
            with self.subTest(promise), self.assertRaisesRegex(Violation, promise):
                checker.check_final_state(boards | change, {"task": "X"})
        checker.check_final_state(boards, {"task": "X"})
