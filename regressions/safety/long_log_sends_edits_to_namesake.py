"""Expected: an edit of a separated task stays on that task, whatever the length of the log (B1, I15).
Actual: after 5,000 unrelated transactions, the archive reverts its later edits, and writes them to the namesake.
"""

from support.api import commit_each
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_delete, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release

use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = {name: archive.create_board(name) for name in "WXYZ"}
other_board = archive.create_board("other")
archive.commit_operations(build_create(boards["W"], "1", {"title": "first", "progress": 0}))
archive.commit_operations(build_create(boards["X"], "1", {"title": "second", "progress": 0}))
alice, bob, carol = (
    add_holder(fleet, name, archive, other_board, *boards.values()) for name in ("alice", "bob", "carol")
)
upgrade_nodes(*fleet.nodes)


def list_tasks():
    items = [(name, item["fields"]) for name, board in boards.items() for item in carol.read_items(board).values()]
    return [(name, fields["title"], fields["progress"]) for name, fields in items]


for index, (node, source, destination) in enumerate([(bob, "X", "Y"), (archive, "X", "Z"), (alice, "W", "Y")]):
    set_clocks(fleet, 60 * (index + 1))
    node.commit_operations(build_move(boards[source], "1", boards[destination]))
sync_through(archive, alice, bob, carol)
print("separated:", list_tasks())
set_clocks(fleet, 600)
commit_each(carol, [build_create(other_board, f"item-{index}") for index in range(50 if IS_CONTROL else 5000)])
set_clocks(fleet, 1200)
sync_through(archive, carol)
for progress in range(1, 31):
    carol.commit_operations(build_set(boards["Y"], "1", progress=progress))
sync_through(archive, carol)
edited = list_tasks()
carol.commit_operations(build_delete(boards["Y"], "1"))
sync_through(archive, carol)
actual, expected = [edited, list_tasks()], [[("Y", "first", 30), ("Z", "second", 0)], [("Z", "second", 0)]]
check_condition(actual == expected, f"after the edits and the delete: expected {expected}, got {actual}")
