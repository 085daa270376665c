"""Expected: `holders` does not say that a tablet shows a transaction before its grant has reached it.
A faulty archive judges by the grants that it has itself.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import sync_through
from support.operations import build_create

fleet = Fleet()
archive, medic = fleet.add_node("archive", is_archive=True), fleet.add_node("medic")
fleet.run_command("grant", "archive", "medical", "--data-dir", archive.directory)
board = archive.send_request("POST", "/v1/boards", {"name": "Orders", "access_group": "medical"})["id"]
transaction = archive.commit_operations(build_create(board, "order", {"title": "Evacuate the aid station"}))
medic.change_replica_set(join=[board])
sync_through(archive, medic)
fleet.run_command("grant", "medic", "medical", "--data-dir", archive.directory)
if IS_CONTROL:
    sync_through(archive, medic)
holders = archive.send_request("GET", f"/v1/transactions/{transaction}/holders")
is_shown = board in medic.read_snapshot()["boards"]
check_condition(
    is_shown == ("medic" in holders["shown"]), f"the tablet shows the board: {is_shown}; holders: {holders}"
)
