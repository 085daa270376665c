"""Expected: once a backup has found a damaged old entry that peers still have, a later backup succeeds.

In the faulty release the node never read that entry, so each backup failed, also after meetings, a restart and a
compaction. The control damages nothing.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.clocks import DAY_S, set_persistent_clocks
from support.damage import flip_byte, get_database_path, remove_log_mirror
from support.fleet import Fleet
from support.meetings import sync_through
from support.operations import build_draw, build_random_text, build_set, build_supply

fleet = Fleet()
archive, second_archive = (fleet.add_node(name, is_archive=True) for name in ("archive", "second"))
# An archive with own entries would find the damage without a backup, when it completes its log mirror.
tablet = fleet.add_node("tablet")
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
for index in range(40):
    tablet.commit_operations(build_set(board, "hose", note=f"marker-{index:03}" + build_random_text(9000, index)))
sync_through(archive, tablet, second_archive)
set_persistent_clocks(fleet, 4000)
archive.kill(signal.SIGTERM)
archive.start().kill(signal.SIGTERM)
path = get_database_path(archive)
offset = path.read_bytes().find(b"marker-010")
assert offset >= 0, "the database lacks the marker"
if not IS_CONTROL:
    remove_log_mirror(archive)
    flip_byte(path, offset)
archive.start()

for day_count in range(1, 6):
    result = run_cli(archive, "backup", f"{fleet.directory}/backup-{day_count}")
    tablet.commit_operations(build_draw(board, 1))
    sync_through(archive, tablet, second_archive)
    set_persistent_clocks(fleet, day_count * DAY_S)
    archive.send_request("POST", "/v1/compact")
    archive.kill(signal.SIGTERM)
    archive.start()
check_condition(result.returncode == 0, f"the fifth daily backup failed: {result.stderr.strip()}")
