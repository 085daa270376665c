"""The stated limits, and items that concurrent writes merge beyond them."""

import random
from collections.abc import Callable
from functools import partial
from typing import Any

from fleet import Fleet, Node, require

from .support import (
    KIB,
    back_up_node,
    build_create,
    build_set,
    register_case,
    require_equal_boards,
    require_error,
    share_board,
)


@register_case
def check_limits(fleet: Fleet) -> None:
    """Each limit is accepted and replicated, and one more is refused without effect."""
    node, archive = fleet.add_node("tablet"), fleet.add_node("archive", is_archive=True)
    boards = [node.create_board() for _ in range(257)]
    board = boards[0]
    builders: dict[str, tuple[int, Callable[[int], list[Any]]]] = {
        "item id": (256, lambda size: [build_create(board, "i" * size)]),
        "field name": (256, lambda size: [build_create(board, "name", **{"f" * size: 1})]),
        "text": (256 * KIB, lambda size: [build_create(board, "text", text="t" * size)]),
        "fields": (1_024, lambda size: [build_create(board, "fields", **{f"f{n}": n for n in range(size)})]),
        "operations": (10_000, lambda size: [build_create(board, f"item-{n}") for n in range(size)]),
        "boards": (256, lambda size: [build_create(name, f"on-{name}") for name in boards[:size]]),
    }
    for name, (limit, build_operations) in builders.items():
        before = node.read_items(board)
        require_error(
            "limit_exceeded", f"{name} {limit + 1}", partial(node.commit, *build_operations(limit + 1))
        )
        require(node.read_items(board) == before, f"the refused {name} {limit + 1} had an effect")
        node.commit(*build_operations(limit))
    values = {
        "low": -(2**63),
        "high": 2**64 - 1,
        "tiny": 5e-324,
        "inexact": 0.1 + 0.2,
        "text": "\0\U0001f525",
    }
    node.commit(build_create(board, "values", **values))
    node.sync(archive)
    require(archive.read_items(board)["values"]["fields"] == values, "a value changed on its way")
    require_equal_boards(board, node, archive)


def move_merged_task(fleet: Fleet, write_count: int) -> tuple[Node, Node, str, str]:
    """Concurrent writes of 500 KiB each merge into one task, and a concurrent move makes it need a repair."""
    archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
    board, destination = share_board(tablet, archive), share_board(tablet, archive)
    tablet.commit(build_create(board, "wide"))
    tablet.sync(archive)
    backup = back_up_node(tablet)
    alphabet = [chr(code) for code in range(1, 128)]
    for number in range(write_count):
        texts = ("".join(random.Random(number * 2 + n).choices(alphabet, k=250 * KIB)) for n in range(2))
        tablet.commit(build_set(board, "wide", **{f"f{number}-{n}": text for n, text in enumerate(texts)}))
        tablet.sync(archive, relay=False)
        tablet.replace_directory(backup)
    tablet.commit({"op": "move", "board": board, "item": "wide", "to": destination})
    tablet.sync(archive)
    archive.commit(build_create(destination, "later"))
    tablet.sync(archive)
    require_equal_boards(destination, archive, tablet)
    return archive, tablet, board, destination


@register_case
def check_merged_item_within_limit(fleet: Fleet) -> None:
    """Below 16 MiB, the task is repaired, and its boards can be joined."""
    archive, _, board, destination = move_merged_task(fleet, 8)
    joiner = fleet.add_node("joiner")
    joiner.join_boards(board, destination)
    joiner.sync(archive)
    field_count = len(joiner.read_items(destination)["wide"]["fields"])
    require(field_count == 16, f"the moved task has {field_count} fields, expected 16")


@register_case
def check_merged_item_above_frame_limit(fleet: Fleet) -> None:
    """A task of 22 MB is repaired by several entries, and must stop neither its holders nor a joiner."""
    archive, tablet, _, destination = move_merged_task(fleet, 44)
    joiner = fleet.add_node("joiner")
    joiner.join_boards(destination)
    joiner.sync(archive, relay=False)
    for node in (tablet, joiner):
        field_count = len(node.read_items(destination)["wide"]["fields"])
        require(field_count == 88, f"the moved task has {field_count} fields on {node.name}, expected 88")
