"""Writes to tasks that share an id, and so are identified by their titles."""

from .clocks import set_clocks
from .operations import build_create


def commit_by_title(
    fleet, boards, offset_s, node, title, name, build_operation, *arguments, has_all_boards=False, **fields
):
    """At `offset_s`, commits one operation on the task with `title` that `node` shows on `boards[name]`."""
    set_clocks(fleet, offset_s)
    item = next(key for key, task in node.read_items(boards[name]).items() if task["fields"]["title"] == title)
    # A metered tablet gets only a part of a transaction on all boards.
    others = [build_create(board, build_operation.__name__) for board in boards.values() if has_all_boards]
    node.commit_operations(build_operation(boards[name], item, *arguments, **fields), *others)
