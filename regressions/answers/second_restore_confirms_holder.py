"""Expected: a holder in `shown` shows the transaction (O23).
0.5.0: after the restore of an older backup and then of a newer one, an age from the first confirms a transaction that
only the second has.
"""

import time

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
board = author.create_board()
author.commit_operations(build_supply(board))
complete_meeting(author, archive)
tablet, relay = add_holder(fleet, "tablet", archive, board), fleet.add_node("relay")
older_backup = archive.create_backup("older")
draw_id = author.commit_operations(build_draw(board, 10))
complete_meeting(author, archive)
newer_backup = archive.create_backup("newer")
time.sleep(1.1)
archive.restore_backup(newer_backup if IS_CONTROL else older_backup)
tablet.commit_operations(build_draw(board, 1))
sync_through(archive, tablet)
archive.restore_backup(newer_backup)
time.sleep(1.1)
for peer in (tablet, archive):
    complete_meeting(relay, peer)
holders, count = archive.send_request("GET", f"/v1/transactions/{draw_id}/holders"), read_count(tablet, board)
check_condition("tablet" not in holders["shown"] or count == 29, f"holders are {holders}, but the tablet shows {count}")
