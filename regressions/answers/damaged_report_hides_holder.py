"""Expected: a damaged cached row costs only bytes, and an archive lists every device that reports a board (S9, O23).
0.4.0: after one flipped byte in a device's reported boards, it is no holder of anything, however often it reports.
"""

import contextlib
import signal
import sqlite3

from support.case import IS_CONTROL, check_condition
from support.damage import get_database_path
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
board = author.create_board()
author.commit_operations(build_supply(board))
author.sync_with(archive)
tablet = add_holder(fleet, "tablet", archive, board)
sync_through(archive, tablet)
archive.kill(signal.SIGTERM)
if not IS_CONTROL:
    key = bytes([4, 3, tablet.get_status()["device"]])  # Table::Baselines, CacheKey::ReportedBoards
    with contextlib.closing(sqlite3.connect(get_database_path(archive))) as database, database:
        (value,) = database.execute("SELECT value FROM pairs WHERE key = ?", [key]).fetchone()
        database.execute("UPDATE pairs SET value = ? WHERE key = ?", [value[:-1] + bytes([value[-1] ^ 0xFF]), key])
archive.start()
transaction_id = author.commit_operations(build_draw(board, 1))
sync_through(archive, author, tablet, round_count=5)
holders = archive.send_request("GET", f"/v1/transactions/{transaction_id}/holders")
check_condition("tablet" in holders["shown"] + holders["unconfirmed"], f"after 5 direct meetings: {holders}")
