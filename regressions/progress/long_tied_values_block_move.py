"""Expected: a task of a restricted board moves after two long values were written to one field with equal stamps.
An attempt to keep both in one text exceeded the limit of a value, so no peer accepted the move.
"""

from support.case import check_condition
from support.fleet import Fleet
from support.operations import build_move, build_set
from support.ties import add_medics, create_tied_task

first, second, (source, destination) = add_medics(Fleet())


def commit_edits(item):
    for node, letter in ((first, "a"), (second, "b")):
        node.commit_operations(build_set(source, item, note=letter * 120_000))


item = create_tied_task(first, second, source, commit_edits)
first.commit_operations(build_move(source, item, destination))
report = second.sync_with(first)
check_condition(item in second.read_items(destination), f"the move has not arrived after the meeting {report}")
