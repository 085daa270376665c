"""Expected: after damage to a run of entries, an archive lists what it lacks, and a tablet can catch up (S9, O8, R3,
B2).
0.4.0: if the author does not return, complete meetings leave a tablet behind, nothing is listed as missing, and a
write-off is refused.
"""

import signal

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.damage import flip_byte, get_database_path, remove_log_mirror
from support.fleet import Fleet
from support.meetings import add_holder
from support.operations import build_create, build_draw, build_random_text, build_supply

fleet = Fleet()
archive, mate = fleet.add_node("archive", is_archive=True), fleet.add_node("mate")
board = mate.create_board()
mate.commit_operations(build_supply(board))
mate.sync_with(archive)
author, tablet = (add_holder(fleet, name, archive, board) for name in ("author", "tablet"))
note = build_random_text(12_000, seed=1)
author.commit_operations(build_create(board, "photo", {"note": note}), build_draw(board, 10))
author.sync_with(archive)
author.kill()
mate.sync_with(archive, metered=True)
mate.commit_operations(build_draw(board, 1))
mate.sync_with(archive, metered=True)
archive.kill(signal.SIGTERM)
if not IS_CONTROL:
    remove_log_mirror(archive)
    path = get_database_path(archive)
    flip_byte(path, max(path.read_bytes().find(note[start : start + 32].encode()) for start in (6000, 6100)))
archive.start()
reports = [tablet.sync_with(archive) for _ in range(6)]
missing = archive.get_status()["missing"]
for row in missing:
    fleet.request_write_off(row["first"], archive)
    reports += [tablet.sync_with(archive) for _ in range(3)]
counts = [read_count(node, board) for node in (archive, tablet)]
check_condition(
    counts[0] == counts[1],
    f"archive and tablet show {counts}; complete={[report['complete'] for report in reports]}, missing={missing}",
)
