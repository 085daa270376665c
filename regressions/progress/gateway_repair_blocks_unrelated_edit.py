"""Expected: data that a gateway only relays creates no dependency, so a crew mate shows an edit on a shared board.
A faulty gateway writes a repair that follows all that it caches, and the edit follows that repair. The crew mate then
holds the edit back for an entry on a board that no author has stored. In the control the operations do not conflict.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_move, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, destination, other = (archive.create_board(name) for name in ("source", "destination", "other"))
archive.commit_operations(build_create(source, "task"), build_create(source, "second-task"))
mover, author = (add_holder(fleet, name, archive, source, destination) for name in ("mover", "author"))
editor, dispatcher = add_holder(fleet, "editor", archive, source), add_holder(fleet, "dispatcher", archive, other)
crew_mate, gateway = add_holder(fleet, "mate", archive, destination, other), fleet.add_node("gateway")
for node in (archive, author, crew_mate, archive):
    complete_meeting(gateway, node, local=True)
dispatcher.commit_operations(build_create(other, "unrelated"))
for node in (dispatcher, gateway):
    complete_meeting(node, archive, local=True)
archive.kill()

mover.commit_operations(build_move(source, "task", destination))
editor.commit_operations(build_set(source, "second-task" if IS_CONTROL else "task", status="done"))
for node in (mover, editor, author):
    complete_meeting(node, gateway, relay=False)
assert "task" in author.read_items(destination)
author.commit_operations(build_create(destination, "evacuate"))
for _ in range(3):
    complete_meeting(crew_mate, author, local=True)
check_condition(
    "evacuate" in crew_mate.read_items(destination),
    f"the crew mate lacks the edit after 3 meetings, with held_back_count {crew_mate.get_status()['held_back_count']}",
)
