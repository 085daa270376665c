"""Expected: one damaged byte loses no transaction that an archive's commit follows, also if its author is destroyed
(G11, S12). The archive dropped the entry although `log-mirror/` had it, so a second archive waited for good.
The control has no damage.
"""

import signal
from pathlib import Path

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.damage import flip_byte, get_database_path
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_draw, build_random_text, build_set, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board, note = archive.create_board(), build_random_text(20_000, 1)
archive.commit_operations(build_supply(board))
author, mate = (add_holder(fleet, name, archive, board) for name in ("author", "mate"))
author.commit_operations(build_draw(board, 3), build_create(board, "task", {"note": note}))
author.commit_operations(build_set(board, "task", note=None))
complete_meeting(author, archive)
author.kill()
archive.commit_operations(build_draw(board, 10))
archive.send_request("POST", "/v1/compact")
archive.kill(signal.SIGTERM)
assert note.encode() in Path(archive.directory, "log-mirror", "0").read_bytes()
path = get_database_path(archive)
if not IS_CONTROL:
    flip_byte(path, max(path.read_bytes().find(note[start : start + 16].encode()) for start in (9_000, 9_100)))
sync_through(archive.start(), mate, must_complete=False)
second = fleet.add_node("second", is_archive=True)
sync_through(archive, second, must_complete=False)
missing = second.get_status()["missing"]
counts = [find_active_count(node, board) for node in (archive, mate, second)]
for entry in missing:
    fleet.run_command("write-off", entry["first"], entry["last"], "--yes", "--data-dir", second.directory)
sync_through(archive, second, mate, must_complete=False)
later_counts = [find_active_count(node, board) for node in (archive, mate, second)]
check_condition(
    not missing and counts == [27] * 3,
    f"missing: {missing}; the three devices show {counts}, and {later_counts} after the write-off",
)
