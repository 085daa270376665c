"""Expected: a move that is written off is no conflict (I8, O11).
An archive created the task again on the board of a later edit. Once the original create was reissued, every device
listed that substitute as a superseded move.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_own_boards, sync_through
from support.operations import build_create, build_move, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = source, destination = [archive.create_board() for _ in range(2)]
author, mover = add_holder(fleet, "author", archive, source), add_holder(fleet, "mover", archive, *boards)
editor = add_holder(fleet, "editor", archive, destination)
backup = archive.create_backup()
create_id = author.commit_operations(build_create(source, "task", {"title": "Clear road"}))
for node in (author, mover):
    sync_own_boards(node, archive)
move_id = mover.commit_operations(build_move(source, "task", destination))
for node in (mover, editor):
    sync_own_boards(node, archive)
mover.kill()
editor.commit_operations(build_set(destination, "task", status="done"))
editor.send_request("POST", "/v1/compact")
archive.restore_backup(backup)
sync_through(archive, editor, *([author] if IS_CONTROL else []))
for lost_id in (create_id, move_id):
    fleet.request_write_off(lost_id, archive)
sync_through(archive, editor)
sync_through(archive, author, editor)
assert archive.read_items(source)["task"]["fields"] == {"title": "Clear road", "status": "done"}
conflicts = {node.name: node.list_conflicts() for node in (archive, author, editor)}
check_condition(not any(conflicts.values()), f"the devices list {conflicts}")
