"""Expected: an archive excludes a retry, also if damage has destroyed the last copy of an older transaction (A5).
Once: it could not rebuild any board, so it showed the retry for good, and joins of that board waited.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.damage import flip_byte, get_database_path, remove_log_mirror
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_draw, build_move, build_random_text, build_set, build_supply


def describe_boards(node, boards):
    shown = node.read_snapshot()["boards"]
    items = [shown[board]["items"] if board in shown else {} for board in boards]
    return [
        {key: item["counters"].get("count", item["fields"].get("status")) for key, item in on.items()} for on in items
    ]


def check_retry(name, select_destroyed, build_request, expected):
    """`select_destroyed` selects the operations of the destroyed transaction from the two creates and a draw."""
    fleet = Fleet()
    archive = fleet.add_node("archive", is_archive=True)
    boards = source, destination = [archive.create_board(), archive.create_board()]
    old_board, note = archive.create_board(), build_random_text(12_000, seed=1)
    operations = [build_supply(source), build_create(source, "task"), build_draw(source, 1)]
    destroyed = select_destroyed(operations)
    archive.commit_operations(build_create(old_board, "first"), *(op for op in operations[:2] if op not in destroyed))
    retired = add_holder(fleet, "retired", archive, old_board, source)
    retired.commit_operations(build_create(old_board, "photo", {"note": note}), *destroyed)
    retired.commit_operations(build_set(old_board, "photo", note=""))
    complete_meeting(retired, archive)
    retired.kill()
    if operations[2] not in destroyed:
        archive.commit_operations(operations[2])
    archive.send_request("POST", "/v1/compact")
    archive.kill(signal.SIGTERM)
    if not IS_CONTROL:
        remove_log_mirror(archive)
        path = get_database_path(archive)
        flip_byte(path, max(path.read_bytes().find(note[start : start + 32].encode()) for start in (6000, 6100)))
    archive.start().send_request("GET", f"/v1/boards/{old_board}/item/history?id=photo")

    tablet, relay = add_holder(fleet, "tablet", archive, *boards), fleet.add_node("relay")
    backup = tablet.create_backup()
    tablet.commit_operations(*build_request(*boards), request_id="request")
    complete_meeting(relay, tablet)
    tablet.restore_backup(backup)
    archive.send_request("PUT", "/v1/clock", {"offset_s": 60})
    archive.commit_operations(build_set(source, "task", status="edited"))
    tablet.send_request("PUT", "/v1/clock", {"offset_s": 120})
    tablet.commit_operations(*build_request(*boards), request_id="request")
    complete_meeting(tablet, archive)
    # Its base snapshots would give the archive the boards without the retry.
    tablet.kill()
    sync_through(archive, relay, must_complete=False)
    joiner = fleet.add_node("joiner")
    joiner.change_replica_set(join=boards)
    sync_through(archive, joiner, must_complete=False)
    archive.kill()
    archive.start()
    for node in (archive, joiner):
        shown = describe_boards(node, boards)
        if shown != expected:
            failures.append(f"{name}: {node.name} shows {shown} instead of {expected}")
    fleet.close()


def build_edits(source, _):
    return [build_draw(source, 3), build_set(source, "task", status="done")]


def build_moves(source, destination):
    return [*build_edits(source, destination), build_move(source, "task", destination)]


failures = []
EDITED, MOVED = [{"hose": 36, "task": "edited"}, {}], [{"hose": 36}, {"task": "edited"}]
check_retry("another board", lambda _: [], build_moves, MOVED)
check_retry("a draw", lambda operations: operations[2:], build_edits, EDITED)
check_retry("the supply", lambda operations: operations[:1], build_edits, EDITED)
check_retry("the task", lambda operations: operations[1:2], build_edits, EDITED)
check_retry("the moved task", lambda operations: operations[1:2], build_moves, MOVED)
check_condition(not failures, "; ".join(failures))
