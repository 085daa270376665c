"""Expected: an edit follows only what its author showed, so a crew mate that shows all of that gets it in one meeting
(B2, B12, G3).
0.4.0: a catch-up makes the edit depend on the archive's latest transaction on a board that the author never stored.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting
from support.operations import build_create

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
first, second, author, mate = (fleet.add_node(name) for name in ("first", "second", "author", "mate"))
shared, foreign = archive.create_board("shared"), archive.create_board("foreign")
for node in (second, author):
    complete_join(node, archive, shared)
for node in (first, mate):
    complete_join(node, archive, shared, foreign)

# Two concurrent transactions on the shared board, which both crew mates get.
for node in (first, second):
    node.commit_operations(build_create(shared, node.name))
for node in (second, first, mate):
    complete_meeting(node, archive, metered=True)
if IS_CONTROL:
    complete_meeting(author, archive, metered=True)
foreign_id = first.commit_operations(build_create(foreign, "unrelated"))
for node in (first, author):
    complete_meeting(node, archive, metered=True)
assert author.read_items(shared) == mate.read_items(shared)

author.commit_operations(build_create(shared, "urgent"))
for _ in range(3):
    complete_meeting(mate, author)
items, blocked = mate.read_items(shared), mate.get_status()["blocked"]
fleet.close()
check_condition(
    "urgent" in items,
    f"after 3 meetings the mate lacks the edit; blocked is {blocked}, and {foreign_id} is only on the other board",
)
