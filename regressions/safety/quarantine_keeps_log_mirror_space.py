"""Expected: an archive whose disk holds its database and its log mirror loses no entry with one damaged file, also
after an earlier rebuild (S12). A faulty build leaves the log mirror's space to `quarantine/`, which then has the second
copy, and which the next rebuild deletes. In the control an operator deletes it after the first rebuild.
"""

import shutil
import signal

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.damage import flip_byte, get_database_path, measure_log_mirror
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_draw, build_random_text, build_set, build_supply
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "archive", 200, is_archive=True)
archive, tablet = volume.node, fleet.add_node("tablet")
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
for seed in range(360):
    tablet.commit_operations(build_set(board, "hose", note=build_random_text(200_000, seed)))
complete_meeting(tablet, archive, local=True)
tablet.kill()
archive.commit_operations(build_draw(board, 1))
archive.kill(signal.SIGTERM)

flip_byte(get_database_path(archive), 3)
archive.start()
if IS_CONTROL:
    shutil.rmtree(volume.path / "quarantine", ignore_errors=True)
archive.send_request("POST", "/v1/compact")
archive.commit_operations(build_draw(board, 1))
archive.kill(signal.SIGTERM)
mirror_mib = measure_log_mirror(archive) >> 20

get_database_path(archive).unlink()
count = find_active_count(archive.start(), board)
fleet.close()
check_condition(count == 38, f"the count is {count}, expected 38; the log mirror had {mirror_mib} of 68 MiB")
