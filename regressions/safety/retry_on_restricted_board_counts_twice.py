"""Expected: a request that is repeated on a restored disk counts once, also if it sets a value on a restricted board.
A faulty build sealed the value with another nonce in each commit, so the two counted as different requests.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_through
from support.operations import build_draw, build_set, build_supply

fleet = Fleet()
archive, medic = fleet.add_node("archive", is_archive=True), fleet.add_node("medic")
fleet.run_command("grant", "medic", "medical", "--data-dir", medic.directory)
board = medic.send_request(
    "POST", "/v1/boards", {"name": "Kits"} | ({} if IS_CONTROL else {"access_group": "medical"})
)["id"]
medic.commit_operations(build_supply(board))
complete_meeting(medic, archive)
backup = medic.create_backup()
operations = [build_draw(board, 3), build_set(board, "hose", note="For crew 7")]
medic.commit_operations(*operations, request_id="draw")
complete_meeting(medic, archive)
medic.restore_backup(backup)
medic.commit_operations(*operations, request_id="draw")
sync_through(archive, medic)
check_condition(read_count(medic, board) == 37, f"the count is {read_count(medic, board)}, expected 37")
