"""Expected: a holder in `shown` shows the transaction, also if it is the author (O23).
0.5.0: an author counted as showing its transaction after it had reported the age of a restored backup.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_set

fleet = Fleet()
archive, courier = fleet.add_node("archive", is_archive=True), fleet.add_node("courier")
board = archive.create_board()
archive.commit_operations(build_create(board, "task", {"order": "hold"}))
author = add_holder(fleet, "author", archive, board)
backup = author.create_backup()
set_persistent_clocks(fleet, 3_600)
order_id = author.commit_operations(build_set(board, "task", order="evacuate"))
complete_meeting(author, archive)
if not IS_CONTROL:
    author.restore_backup(backup)
set_persistent_clocks(fleet, 7_200)
for peer in (author, archive):
    complete_meeting(courier, peer)

(device,) = archive.send_request("GET", "/v1/devices?search=author")["devices"]
assert device["path"] == ["courier"], device
holders = archive.send_request("GET", f"/v1/transactions/{order_id}/holders")
order = author.read_items(board)["task"]["fields"]["order"]
check_condition(
    "author" not in holders["shown"] or order == "evacuate", f"holders are {holders}, but the author shows {order!r}"
)
