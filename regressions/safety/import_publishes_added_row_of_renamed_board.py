"""Expected: a row that a user adds to a restricted board's export, without a `board_id`, reaches no ordinary board.

A faulty build creates an ordinary board for it if the board has been renamed since, or the row's name differs in an
accent. Its warning advises clearing the other rows' `board_id` too. The control's row has the board's present name.
"""

from pathlib import Path

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.operations import build_create
from support.restricted import create_restricted_board

fleet = Fleet()
medic = fleet.add_node("medic")
board = create_restricted_board(medic, "Patients")
medic.commit_operations(build_create(board, "p1", {"note": "burn"}))
export = run_cli(medic, "export").stdout
medic.send_request("PATCH", f"/v1/boards/{board}", {"name": "Day 2"})
path = Path(fleet.directory, "patients.csv")

for name in ["Day 2"] if IS_CONTROL else ["Patients", "Patiénts"]:
    # The exported row has the name `Patients` and the board's id.
    path.write_text(("board,board_id,item,note\n" if IS_CONTROL else export) + f"{name},,p2,fracture\n")
    result = run_cli(medic, "import", str(path))
    boards = medic.send_request("GET", "/v1/boards")["boards"]
    check_condition(len(boards) == 1, f"the import of a row for {name!r} has left the boards {boards}")
    assert (result.returncode == 0) == IS_CONTROL, result.stderr
if not IS_CONTROL:
    assert "--unrestricted" in result.stderr, result.stderr
    path.write_text(export)
    warning = run_cli(medic, "import", str(path)).stderr
    check_condition("Day 2" in warning and "clear the board_id" not in warning, f"the import warns {warning!r}")
