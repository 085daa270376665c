"""Expected: after a write-off, a field that the lost transaction set has its earlier value (O8, O9, O11).
0.5.0: if damage has destroyed the last copy of another transaction on that task, the task stays pending.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.damage import flip_byte, get_database_path, remove_log_mirror
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move, build_random_text, build_set
from support.substitute import upgrade_running_nodes
from support.upgrades import use_release_0_6


def run_scenario(has_old_entries):
    fleet = Fleet()
    archive, retired = fleet.add_node("archive", is_archive=True), fleet.add_node("retired")
    note = build_random_text(12_000, seed=1)
    boards = source, destination = [retired.create_board(name) for name in ("source", "destination")]
    retired.commit_operations(build_create(source, "task"))
    old_id = retired.commit_operations(build_set(source, "task", note=note))
    complete_meeting(retired, archive)
    retired.kill()
    archive.kill(signal.SIGTERM)
    if not IS_CONTROL:
        remove_log_mirror(archive)
        path = get_database_path(archive)
        flip_byte(path, max(path.read_bytes().find(note[start : start + 32].encode()) for start in (6000, 6100)))
    archive.start().send_request("GET", f"/v1/boards/{source}/item/history?id=task")

    archive.commit_operations(build_set(source, "task", crew="C-7", note=None))
    mover, editor = (add_holder(fleet, name, archive, *boards) for name in ("mover", "editor"))
    backup = archive.create_backup()
    editor.commit_operations(build_set(source, "task", status="done"))
    move_id = mover.commit_operations(build_set(source, "task", crew="C-9"), build_move(source, "task", destination))
    complete_meeting(editor, mover)
    sync_through(archive, editor)
    mover.kill()
    editor.send_request("POST", "/v1/compact")
    if has_old_entries:
        upgrade_running_nodes(fleet)
    archive.restore_backup(backup)
    sync_through(archive, editor)
    for lost_id in (move_id, old_id):
        fleet.request_write_off(lost_id, archive)
    sync_through(archive, editor, must_complete=False)
    state = archive.read_snapshot()["boards"]
    # Substitutes, which only entries of 0.6.0 get, leave the task on `destination`.
    board, empty_board = (destination, source) if has_old_entries else (source, destination)
    check_condition(
        state[board]["items"].get("task", {}).get("fields") == {"crew": "C-7", "status": "done"}
        and state[empty_board] == {"items": {}},
        f"the archive lists {archive.get_status()['missing']} as missing, and shows {state}",
    )
    fleet.close()


run_scenario(has_old_entries=False)
if not IS_CONTROL:
    use_release_0_6()
    run_scenario(has_old_entries=True)
