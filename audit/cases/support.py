"""The registry of cases, and the set-up steps and assertions that they share."""

import random
import shutil
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from fleet import ApiError, Fleet, Node, Violation, require

CASES: dict[str, Callable[[Fleet], None]] = {}
KIB = 1_024


def register_case(case: Callable[[Fleet], None]) -> Callable[[Fleet], None]:
    CASES[case.__name__.removeprefix("check_").replace("_", "-")] = case
    return case


def build_create(board: str, item: str, **fields: object) -> dict[str, Any]:
    return {"op": "create", "board": board, "item": item, "fields": fields}


def build_set(board: str, item: str, **fields: object) -> dict[str, Any]:
    return {"op": "set", "board": board, "item": item, "fields": fields}


def build_move(board: str, item: str, destination: str) -> dict[str, Any]:
    return {"op": "move", "board": board, "item": item, "to": destination}


def build_supply(board: str) -> dict[str, Any]:
    return {"op": "create", "board": board, "item": "supply", "counters": {"count": 0}}


def build_add(board: str) -> dict[str, Any]:
    return {"op": "add", "board": board, "item": "supply", "counter": "count", "delta": 1}


def generate_text(length: int, seed: int) -> str:
    return random.Random(seed).randbytes(length // 2).hex()


def share_board(owner: Node, *peers: Node) -> str:
    board = owner.create_board()
    owner.commit(build_create(board, "task"))
    for peer in peers:
        peer.join_boards(board)
        peer.sync(owner)
    return board


def create_large_items(node: Node, board: str, indexes: range, text_length: int = 8_000) -> None:
    """One transaction per item. Each text compresses to half its length."""
    for index in indexes:
        node.commit(build_create(board, f"item-{index}", text=generate_text(text_length, index)))


def back_up_node(node: Node) -> Path:
    node.stop()
    path = Path(shutil.copytree(node.directory, node.directory.with_suffix(".backup")))
    node.start()
    return path


def require_equal_boards(board: str, reference: Node, *nodes: Node) -> None:
    expected = reference.read_items(board)
    for node in nodes:
        actual = node.read_items(board)
        differing = sorted(item for item in actual | expected if actual.get(item) != expected.get(item))
        require(not differing, f"convergent: {node.name} and {reference.name} differ in {differing[:5]}")


def require_settled(*nodes: Node) -> None:
    for node in nodes:
        status = node.get_status()
        for key in ("held_back_count", "unarchived_count", "joining_board_count", "needs_snapshots"):
            require(not status[key], f"convergent: {node.name} has {key} {status[key]}")


def require_error(code: str, description: str, action: Callable[[], object]) -> None:
    try:
        action()
    except ApiError as error:
        require(error.code == code, f"{description}: got {error}, expected {code}")
    else:
        raise Violation(f"{description}: succeeded, expected {code}")


def wait_until(description: str, condition: Callable[[], object], timeout_s: int = 60) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        require(time.monotonic() < deadline, f"not within {timeout_s} s: {description}")
        time.sleep(0.1)
