"""Expected: a backup that fails on a damaged store leaves that store as it is, so the next start recovers as much as
without it (G5). Without the fix: SQLite deletes the write-ahead log of a database file of length 0 when the backup
opens it, and the archive then lacks a transaction that it has confirmed as `archived`. The control makes no backup.
"""

import os
from pathlib import Path

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.damage import get_database_path, get_log_path
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
transaction_id = tablet.commit_operations(build_draw(board, 3))
complete_meeting(tablet, archive)
assert tablet.get_transaction_state(transaction_id) == "archived"
archive.kill()
os.truncate(get_database_path(archive), 0)
if not IS_CONTROL:
    assert run_cli(archive, "backup", Path(fleet.directory, "backup")).returncode == 1, "the backup has not failed"
has_log = get_log_path(archive).exists()
count = find_active_count(archive.start(), board)
fleet.close()
check_condition(has_log and count == 37, f"the write-ahead log exists: {has_log}; the count is {count}, expected 37")
