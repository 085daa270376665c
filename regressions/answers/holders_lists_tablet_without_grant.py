"""Expected: `holders` does not say that a tablet shows a transaction on a board whose grant it lacks (O23, RB5).
A faulty build reports the withdrawn tablet's hidden board as active.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_join, sync_through
from support.operations import build_create

fleet = Fleet()
archive, medic = fleet.add_node("archive", is_archive=True), fleet.add_node("medic")
fleet.run_command("grant", "archive", "medic", "medical", "--data-dir", archive.directory)
board = archive.send_request("POST", "/v1/boards", {"name": "Orders", "access_group": "medical"})["id"]
complete_join(medic, archive, board)
if not IS_CONTROL:
    fleet.run_command("withdraw", "medic", "medical", "--data-dir", archive.directory)
sync_through(archive, medic)
transaction = archive.commit_operations(build_create(board, "order", {"title": "Evacuate the aid station"}))
sync_through(archive, medic)
holders = archive.send_request("GET", f"/v1/transactions/{transaction}/holders")
is_listed = "medic" in holders["shown"]
is_shown = board in medic.read_snapshot()["boards"]
check_condition(is_listed == is_shown, f"the tablet shows the board: {is_shown}; holders: {holders}")
