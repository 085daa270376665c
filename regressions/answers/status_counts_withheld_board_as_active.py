"""Expected: the status counts a board whose key has not arrived as `joining`, as the list of boards does.

Open: it counts that board as active. A cut meeting of 0.7.0 leaves the value without its key. In the control a complete
meeting has brought the key.
"""

import contextlib

from support.api import get_board_info
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import complete_meeting, sync_in_window
from support.operations import build_create, build_set
from support.restricted import create_restricted_board
from support.upgrades import upgrade_nodes, use_release_0_7

use_release_0_7()
fleet = Fleet()
hq, medic, _ = fleet.add_node("hq", is_archive=True), fleet.add_node("medic"), fleet.add_node("former")
fleet.run_command("grant", "hq", "former", "medical", "--data-dir", medic.directory)
board = create_restricted_board(medic, "Patients")
medic.commit_operations(build_create(board, "p1", {"dose": "5 mg"}))
complete_meeting(medic, hq)
fleet.run_command("withdraw", "former", "medical", "--data-dir", medic.directory)
medic.commit_operations(build_set(board, "p1", dose="10 mg"))
for window_bytes in range(800, 20_000, 50):
    with contextlib.suppress(ApiError):
        sync_in_window(medic, hq, window_bytes)
    if hq.read_items(board)["p1"]["fields"]["dose"] != "5 mg":
        break
if IS_CONTROL:
    complete_meeting(medic, hq)
upgrade_nodes(hq)

state, status = get_board_info(hq, board)["state"], hq.get_status()
assert state == ("active" if IS_CONTROL else "joining"), state
check_condition(status[f"{state}_board_count"] == 1, f"the board is {state}, and the status counts no such board")
