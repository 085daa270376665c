"""Expected: an archive without the grant neither shows a restricted board nor writes to it (RB1, RB3).
A faulty build takes a board for an ordinary one while neither its name nor a field value has arrived. After one plain
value, it also does so on members that lack the name: they show sealed text, and write plain text.
"""

from support.api import find_items
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting, sync_own_boards
from support.operations import build_draw, build_set, build_supply

fleet = Fleet()
archive, medic, mate = fleet.add_node("archive", is_archive=True), fleet.add_node("medic"), fleet.add_node("mate")
fleet.run_command("grant", "medic", "medical", "--data-dir", medic.directory)
cache = medic.create_board("Cache")
medic.commit_operations(build_supply(cache))
complete_meeting(medic, archive)
complete_join(mate, archive, cache)

board = medic.send_request("POST", "/v1/boards", {"name": "Kits", "access_group": "medical"})["id"]
medic.commit_operations(build_supply(board, count=5), build_draw(cache, 5))
if IS_CONTROL:
    complete_meeting(medic, archive)
sync_own_boards(mate, medic)
sync_own_boards(mate, archive)
items = find_items(archive, board)
transaction = archive.attempt_commit(build_set(board, "hose", note="Written without the grant"))
complete_meeting(medic, archive)
check_condition(
    isinstance(items, str) and transaction is None,
    f"the archive read {items}, and the member now shows {medic.read_items(board)}",
)
