"""Expected: after a write-off, a field that the lost transaction set has its earlier value, once the archive lists
nothing as missing (O8, O9, O11). Without the fix: one damaged byte in an old, unrelated transaction of a retired
tablet keeps the task pending for good. The archive lists nothing, and refuses to write that transaction off.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.damage import flip_byte, get_database_path, remove_log_mirror
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move, build_random_text, build_set

fleet = Fleet()
archive, retired = fleet.add_node("archive", is_archive=True), fleet.add_node("retired")
note = build_random_text(12_000, seed=1)
old_board = retired.create_board("old")
old_id = retired.commit_operations(build_create(old_board, "photo", {"note": note}))
complete_meeting(retired, archive)
retired.kill()
archive.kill(signal.SIGTERM)
if not IS_CONTROL:
    remove_log_mirror(archive)
    path = get_database_path(archive)
    flip_byte(path, max(path.read_bytes().find(note[start : start + 32].encode()) for start in (6000, 6100)))
archive.start().send_request("GET", f"/v1/boards/{old_board}/item/history?id=photo")

boards = source, destination = [archive.create_board(name) for name in ("source", "destination")]
archive.commit_operations(build_create(source, "task", {"crew": "C-7"}))
mover, editor = (add_holder(fleet, name, archive, *boards) for name in ("mover", "editor"))
backup = archive.create_backup()
editor.commit_operations(build_set(source, "task", status="done"))
move_id = mover.commit_operations(
    build_set(source, "task", crew="C-9", truck=4), build_move(source, "task", destination)
)
# The editor's repair names the stamps of `crew` and `truck`, without their values. Only `truck` needs a substitute.
complete_meeting(editor, mover)
sync_through(archive, editor)
mover.kill()
editor.send_request("POST", "/v1/compact")
archive.restore_backup(backup)
sync_through(archive, editor)
for lost_id in (move_id, old_id):
    fleet.request_write_off(lost_id, archive)
sync_through(archive, editor, must_complete=False)
state = archive.read_snapshot(boards=boards)["boards"]
check_condition(
    state[source]["items"].get("task", {}).get("fields") == {"crew": "C-7", "status": "done"}
    and state[destination] == {"items": {}},
    f"the archive lists {archive.get_status()['missing']} as missing, and shows {state}",
)
