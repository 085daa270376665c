"""Expected: a small archive that has lost its write-ahead log on a full disk starts and serves reads, as it does after
the loss of its database (B6, S11). Open: it exits with "the disk is full". The control loses the database.
"""

import json
import signal

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.damage import get_database_path, get_log_path
from support.fleet import Fleet
from support.operations import build_draw, build_supply
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "archive", 64, is_archive=True)
archive = volume.node
board = archive.create_board()
archive.commit_operations(build_supply(board))
archive.kill(signal.SIGTERM)
archive.start().commit_operations(build_draw(board, 1))
archive.kill()
(get_database_path if IS_CONTROL else get_log_path)(archive).unlink()
# An earlier write on the full disk would have released the reserve.
(volume.path / "store/reserve").unlink()
volume.fill_space()
try:
    outcome = find_active_count(archive.start(), board)
except json.JSONDecodeError:
    outcome = "an exit"
fleet.close()
check_condition(outcome == 39, f"expected the count 39, found {outcome}")
