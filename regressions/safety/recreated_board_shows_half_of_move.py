"""Expected: a device that stores both boards of a move shows all of it or none (Atomic), and so does its crew mate.
In the faulty build a restored tablet that repeats a board's creation shows that board empty, although its cut has a
move to it: the task is on neither board. A mate that joins there gets the same. The control restores no backup.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_tablet_without_history, complete_meeting, sync_own_boards
from support.operations import build_create, build_move

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source = archive.create_board("Division A")
archive.commit_operations(build_create(source, "task"))
tablet, mate = (add_tablet_without_history(fleet, name, archive, source) for name in ("tablet", "mate"))
backup = tablet.create_backup()
request = {"name": "Division B", "request_id": "create-1"}
destination = tablet.send_request("POST", "/v1/boards", request)["id"]
complete_meeting(tablet, archive)
archive.commit_operations(build_move(source, "task", destination))
sync_own_boards(mate, archive)

if not IS_CONTROL:
    tablet.restore_backup(backup)
sync_own_boards(tablet, mate)
board = tablet.send_request("POST", "/v1/boards", request)["id"]
mate.change_replica_set(join=[board])
sync_own_boards(mate, tablet)

failures = []
for node in (tablet, mate):
    boards = node.read_snapshot()["boards"]
    if {source, destination} <= boards.keys() and sum("task" in state["items"] for state in boards.values()) != 1:
        failures.append(f"{node.name} shows {boards}")
check_condition(not failures, f"the task is on neither board: {failures}")
