"""Expected: a failed read fails the request, so a successful answer lists every holder (S13, O23).
0.4.0: a holder whose reported boards cannot be read is left out of an answer with status 200.
"""

import errno
import signal

from support.case import IS_CONTROL, check_condition
from support.disk import READ, Disk
from support.fleet import ApiError, Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
board = author.create_board()
author.commit_operations(build_supply(board))
author.sync_with(archive)
for index in range(100):  # These rows put the next report on another page of the database.
    archive.commit_operations(build_draw(board, 0), request_id=f"{index:0200}")
archive.kill(signal.SIGTERM)
archive.start()
tablet = add_holder(fleet, "tablet", archive, board)
sync_through(archive, tablet)
transaction_id = author.commit_operations(build_draw(board, 1))
sync_through(archive, author)
disk = Disk(archive)
for skip_count in range(30):
    archive.kill(signal.SIGTERM)
    assert disk.start_node()
    if not IS_CONTROL:
        disk.set_fault(READ, errno.EIO, skip_count)
    try:
        holders = archive.send_request("GET", f"/v1/transactions/{transaction_id}/holders")
        check_condition(
            sorted(holders["shown"] + holders["unconfirmed"]) == ["author", "tablet"],
            f"if read {skip_count} fails, the holders are {holders}",
        )
    except ApiError as error:
        check_condition(error.status >= 500, f"if read {skip_count} fails, the answer is {error}")
    if not disk.clear_fault():
        break
