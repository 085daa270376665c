"""Expected: a repair's copy of a written-off move is left out, also if damage has destroyed the last copy of an old,
unrelated transaction (deployment.md, "A lost transaction"; Atomic).
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.damage import flip_byte, get_database_path, remove_log_mirror
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_draw, build_move, build_random_text, build_set, build_supply


def check_write_off(is_same_board, task_count):
    tasks = [f"task-{index}" for index in range(task_count)]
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

    boards = source, destination = [old_board if is_same_board else archive.create_board(), archive.create_board()]
    archive.commit_operations(*(build_create(source, task) for task in tasks), build_supply(source))
    mover, editor = (add_holder(fleet, name, archive, *boards) for name in ("mover", "editor"))
    backup = archive.create_backup()
    editor.commit_operations(*(build_set(source, task, status="done") for task in tasks))
    move_id = mover.commit_operations(*(build_move(source, task, destination) for task in tasks), build_draw(source, 1))
    complete_meeting(editor, mover)
    sync_through(archive, editor)
    mover.kill()
    editor.send_request("POST", "/v1/compact")
    archive.restore_backup(backup)
    sync_through(archive, editor)
    for lost_id in (move_id, old_id):
        fleet.request_write_off(lost_id, archive)
    sync_through(archive, editor, must_complete=False)
    archive.kill()
    archive.start()
    for node in (archive, editor):
        items = node.read_items(source)
        edited_count = sum(items.get(task, {}).get("fields") == {"status": "done"} for task in tasks)
        shown = (edited_count, len(node.read_items(destination)), items["hose"]["counters"]["count"], "photo" in items)
        expected = (task_count, 0, 40, is_same_board)
        check_condition(shown == expected, f"{node.name} shows {shown} instead of {expected}")
        assert not node.get_status()["needs_snapshots"]
    fleet.close()


check_write_off(is_same_board=False, task_count=1)
# One report names at most 64 versions.
check_write_off(is_same_board=True, task_count=70)
