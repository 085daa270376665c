"""Expected: after a write-off, a field that the lost transaction set has its earlier value (O9, O11).
0.5.0: the task is pending while the archive misses any other transaction, since that one may have the value.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_draw, build_move, build_set, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = source, destination = [archive.create_board(name) for name in ("source", "destination")]
archive.commit_operations(build_create(source, "task", {"crew": "C-7"}), build_supply(source))
mover, editor, other = (add_holder(fleet, name, archive, *boards) for name in ("mover", "editor", "other"))
backup = archive.create_backup()
editor.commit_operations(build_set(source, "task", status="done"))
move_id = mover.commit_operations(
    build_set(source, "task", crew="C-9", truck=4), build_move(source, "task", destination)
)
# The editor's repair names the stamps of `crew` and `truck`, without their values. Only `truck` needs a substitute.
complete_meeting(editor, mover)
sync_through(archive, editor)
draw_id = other.commit_operations(build_draw(source, 1))
sync_through(archive, other, editor)
for node in (mover, other):
    node.kill()
editor.send_request("POST", "/v1/compact")
archive.restore_backup(backup)
sync_through(archive, editor)
for lost_id in (move_id, draw_id) if IS_CONTROL else (move_id,):
    fleet.request_write_off(lost_id, archive)
sync_through(archive, editor, must_complete=False)
fields = archive.read_items(source).get("task", {}).get("fields")
check_condition(fields == {"crew": "C-7", "status": "done"}, f"the archive shows the task with {fields}")
