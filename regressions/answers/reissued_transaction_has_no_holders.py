"""Expected: the holders of a transaction that was written off and reissued are those of its board (O23, O10).
0.4.0: under the id that its client has, the transaction is `archived` and has no holders.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
board = author.create_board()
author.commit_operations(build_supply(board))
author.sync_with(archive)
tablet = add_holder(fleet, "tablet", archive, board)
backup = archive.create_backup()
transaction_id = author.commit_operations(build_draw(board, 1))
author.sync_with(archive)
tablet.sync_with(archive, relay=False)
archive.restore_backup(backup)
tablet.sync_with(archive, relay=False)
if not IS_CONTROL:
    fleet.request_write_off(transaction_id, archive)
sync_through(archive, author, tablet)
assert author.get_transaction_state(transaction_id) == "archived"
holders = archive.send_request("GET", f"/v1/transactions/{transaction_id}/holders")
check_condition(sorted(holders["shown"] + holders["unconfirmed"]) == ["author", "tablet"], f"the holders are {holders}")
