"""Expected: a rebuild that takes space from the log mirror keeps the only intact copy of an entry, also if it is
killed after the removal, and removes nothing if that cannot make it fit (S12, S24). The control damages no entry.
"""

import signal
import subprocess

from support.api import find_active_count
from support.case import BINARY, IS_CONTROL, check_condition
from support.damage import flip_byte, get_database_path, measure_log_mirror
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_draw, build_random_text, build_set, build_supply
from support.testbed import wait_until
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "archive", 200, is_archive=True)
archive, tablet = volume.node, fleet.add_node("tablet")
board, notes = tablet.create_board(), [build_random_text(200_000, seed) for seed in range(360)]
tablet.commit_operations(build_supply(board))
for note in notes:
    tablet.commit_operations(build_set(board, "hose", note=note))
complete_meeting(tablet, archive, local=True)
tablet.kill()
archive.commit_operations(build_draw(board, 1))
archive.kill(signal.SIGTERM)
mirror_bytes, path = measure_log_mirror(archive), get_database_path(archive)
assert mirror_bytes > 70_000_000, mirror_bytes
content = path.read_bytes()
for note in [] if IS_CONTROL else (notes[7], notes[200]):
    flip_byte(path, max(content.find(note[start : start + 16].encode()) for start in (9_000, 9_100)))
flip_byte(path, 3)

# A rebuild frees the reserve.
(volume.path / "store/reserve").unlink()
volume.fill_space()
if not IS_CONTROL:
    assert find_active_count(archive.start(), board) == 39
    archive.kill(signal.SIGTERM)
    check_condition(measure_log_mirror(archive) == mirror_bytes, "a rebuild that cannot fit has removed segments")
volume.free_space()

command = [BINARY, "node", "--data-dir", archive.directory, "--no-discovery"]
process = subprocess.Popen([*command, "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0"], stderr=subprocess.DEVNULL)
removal_s = wait_until(lambda: measure_log_mirror(archive) < mirror_bytes // 2, timeout_s=60, interval_s=0.001)
process.kill()
process.wait()
check_condition(removal_s is not None, "the rebuild has taken no space from the log mirror")

archive.start().commit_operations(build_draw(board, 1))
# A session ends early if the disk regains its reserve meanwhile.
volume.resize(400)
assert wait_until(lambda: not archive.get_status()["disk"]["is_full"], timeout_s=30) is not None
second = fleet.add_node("second", is_archive=True)
complete_meeting(second, archive, local=True)
counts, missing = [find_active_count(node, board) for node in (archive, second)], second.get_status()["missing"]
fleet.close()
check_condition(counts == [38, 38] and not missing, f"the counts are {counts}; missing: {missing}")
