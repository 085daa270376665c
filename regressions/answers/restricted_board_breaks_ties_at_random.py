"""Expected: of two concurrent values with equal stamps the greater wins, also on a restricted board.
Open: the sealed values are compared, so each field gets a random winner.
"""

from support.case import check_condition
from support.fleet import Fleet
from support.operations import build_set
from support.ties import add_medics, create_tied_task

first, second, (board, _) = add_medics(Fleet())
names = [f"field-{index}" for index in range(32)]


def commit_edits(item):
    for node, value in ((first, 1), (second, 2)):
        node.commit_operations(build_set(board, item, **dict.fromkeys(names, value)))


item = create_tied_task(first, second, board, commit_edits)
values = list(first.read_items(board)[item]["fields"].values())
check_condition(
    set(values) == {2}, f"the edits wrote 1 and 2 to each field with equal stamps, and the item has {values}"
)
