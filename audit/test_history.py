"""The checker must reject a history that breaks each promise."""

import unittest
from typing import Any

from fleet import Violation
from history import Checker, History, Items
from tasks import Copy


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

    def test_rejects_wrong_tasks(self) -> None:
        """Transaction 2 and then 3 edit the task on X, concurrently with its move to Y."""

        def check_copies(shown: dict[str, int], *copies: Copy) -> None:
            history = create_history()
            history.initial_boards.update(task="X")
            for index in (2, 3):
                history.begin_transaction(
                    "editor", [{"op": "set", "board": "X", "item": "task", "fields": {}}]
                )
                history.append("acknowledge", "editor", index=index)
            history.append("read", "reader", shown=shown, events=None, copies={"task": [*copies]})
            Checker(history).check_records()

        shown, versions = {"X": 0b1101, "Y": 1}, {"version": 3, "version-0": 3, "version-2": 2}
        check_copies(shown, Copy("Y", versions, None))
        check_copies({"Y": 1}, Copy("Y", {}, None))
        check_copies({"X": 0b1101})
        wrong_copies = [
            ("one copy", [Copy("X", versions, None), Copy("Y", versions, None)]),
            ("location", [Copy("X", versions, None)]),
            ("location", []),
            ("overwritten", [Copy("Y", versions | {"version": 2}, None)]),
            ("overwritten", [Copy("Y", {}, None)]),
            ("pending", [Copy("Y", versions, ["version"])]),
        ]
        for promise, copies in wrong_copies:
            with self.subTest(promise), self.assertRaisesRegex(Violation, promise):
                check_copies(shown, *copies)

    def test_accepts_a_pending_task_without_a_birth_only_for_an_expired_value(self) -> None:
        def check_copy(horizon_s: float, is_archive: bool = False, log_events: tuple[str, ...] = ()) -> None:
            history = create_history()
            history.initial_boards["task"], history.has_births = "X", False
            history.begin_transaction("deleter", [{"op": "delete", "board": "X", "item": "task"}])
            for kind in log_events:
                history.append(kind, "reader")
            copies = {"task": [Copy("Y", {}, ["version"])]}
            details = {"copies": copies, "horizon_s": horizon_s, "is_archive": is_archive}
            history.append("read", "reader", shown={"X": 0b101, "Y": 1}, events=None, **details)
            Checker(history).check_records()

        check_copy(100)
        check_copy(100, is_archive=True, log_events=("damage",))
        check_copy(100, is_archive=True, log_events=("damage", "refill", "damage"))
        for arguments in (
            (-100, False),
            (100, True),
            (-100, True, ("damage",)),
            (100, True, ("damage", "refill")),
        ):
            with self.subTest(arguments), self.assertRaisesRegex(Violation, "pending"):
                check_copy(*arguments)

    def test_rejects_an_age_that_the_board_does_not_have(self) -> None:
        def check_age(age_s: int) -> None:
            history = create_history()
            history.append("read", "archive", shown={"X": 1}, events=None, archive_time_s=100.5)
            history.append("read", "reader", shown={"X": 0}, events=None, ages={"X": age_s})
            Checker(history).check_records()

        check_age(100)
        with self.assertRaisesRegex(Violation, "age"):
            check_age(101)

    def test_rejects_a_delete_that_wins_after_it_has_lost(self) -> None:
        def check_absence(*copies: Copy) -> None:
            history = create_history()
            history.initial_boards["task"] = "X"
            history.begin_transaction("deleter", [{"op": "delete", "board": "X", "item": "task"}])
            history.append(
                "read", "reader", shown={"X": 0b101, "Y": 1}, events=None, copies={"task": [*copies]}
            )
            checker = Checker(history)
            checker.check_records()
            checker.check_final_state({"X": create_board(0b101), "Y": create_board(1), "Z": create_board(2)})

        check_absence()
        with self.assertRaisesRegex(Violation, "conflicts"):
            check_absence(Copy("Y", {}, None))

    def test_rejects_wrong_states_after_a_write_off(self) -> None:
        history = create_history()
        history.initial_boards["task"] = "X"
        history.append("write_off", "archive")
        checker = Checker(history)
        checker.check_records()
        boards = {"X": create_board(1), "Y": create_board(1, "task"), "Z": create_board(2)}
        checker.check_final_state(boards)
        changes = [
            ("atomic", {"X": create_board(0)}),
            ("one copy", {"X": boards["Y"]}),
            ("one copy", {"Y": boards["X"]}),
        ]
        for promise, change in changes:
            with self.subTest(promise), self.assertRaisesRegex(Violation, promise):
                checker.check_final_state(boards | change)

    def test_rejects_wrong_final_states(self) -> None:
        history = create_history()
        history.initial_boards["task"] = "X"
        checker = Checker(history)
        checker.check_records()
        boards = {"X": create_board(1), "Y": create_board(1, "task"), "Z": create_board(2)}
        for promise, change in (("saved", {"Z": create_board(0)}), ("conflicts", {"X": boards["Y"]})):
            checker.past.clear()
            with self.subTest(promise), self.assertRaisesRegex(Violation, promise):
                checker.check_final_state(boards | change)
        checker.check_final_state(boards)
