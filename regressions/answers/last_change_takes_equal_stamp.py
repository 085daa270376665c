"""Expected: `last_change` names the latest change of an item, or is null (A13).
In the faulty build a tablet that has an edit only in a snapshot names the earlier move, if both have one stamp.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet, Node
from support.meetings import add_holder, add_tablet_without_history, complete_meeting, sync_own_boards
from support.operations import build_create, build_move, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, destination = archive.create_board("source"), archive.create_board("destination")
editor = add_holder(fleet, "editor", archive, destination)
reader = add_tablet_without_history(fleet, "reader", archive, source, destination)
start_s = int(time.time())


def commit_at_time(node: Node, time_s: int, operation: dict) -> str:
    node.send_request("PUT", "/v1/clock", {"offset_s": time_s - int(time.time())})
    return node.commit_operations(operation)


def get_last_change(node: Node, item: str) -> dict | None:
    return node.send_request("GET", f"/v1/boards/{destination}/item?id={item}")["last_change"]


# An attempt fails if a second ends between the setting of a clock and the commit.
for attempt in range(1, 21):
    task, move_s = f"task-{attempt}", start_s + 100 * attempt
    archive.commit_operations(build_create(source, task))
    commit_at_time(archive, move_s, build_move(source, task, destination))
    move_s = get_last_change(archive, task)["changed_at_s"]
    commit_at_time(archive, move_s + 30, build_create(destination, f"other-{attempt}"))
    sync_own_boards(reader, archive)
    complete_meeting(editor, archive)
    edit_s = move_s + 5 * IS_CONTROL
    edit = commit_at_time(editor, edit_s, build_set(destination, task, status="done"))
    if get_last_change(editor, task)["changed_at_s"] == edit_s:
        break
else:
    raise AssertionError("no edit has the second of its move")

reader.change_replica_set(leave=[destination])
complete_meeting(editor, archive)
reader.send_request("PUT", "/v1/clock", {"offset_s": move_s + 60 - int(time.time())})
sync_own_boards(reader, archive)
reader.change_replica_set(join=[destination])
sync_own_boards(reader, archive)
assert reader.read_items(destination)[task]["fields"] == {"status": "done"}
change = get_last_change(reader, task)
check_condition(change is None or change["transaction"] == edit, f"last_change is {change}, expected {edit}")
