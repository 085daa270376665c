"""Expected: an archive whose disk holds its whole log mirror keeps that through an import which cannot fit, so the loss
of its database then hides no acknowledged commit (S12). A faulty build removes every segment for the import, and still
refuses it. The control imports nothing.
"""

from pathlib import Path

from support.api import find_active_count
from support.bundles import export_bundle
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.damage import get_database_path, measure_log_mirror
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_draw, build_large_task, build_supply
from support.volumes import Volume


def commit_large_values(count):
    for _ in range(count):
        tablet.commit_operations({**build_large_task(board, "hose", 200_000), "op": "set"})


fleet = Fleet()
archive, tablet = Volume(fleet, "archive", 110, is_archive=True).node, fleet.add_node("tablet")
board, bundle_path = tablet.create_board(), Path(fleet.directory, "camp.bundle")
tablet.commit_operations(build_supply(board))
commit_large_values(150)
complete_meeting(tablet, archive, local=True)
archive.commit_operations(build_draw(board, 1))
assert measure_log_mirror(archive) > 29_000_000, "the log mirror is incomplete"
commit_large_values(300)
export_bundle(tablet, bundle_path)
tablet.kill()
if not IS_CONTROL:
    assert run_cli(archive, "bundle", "import", bundle_path).returncode != 0, "the bundle has fitted"
archive.kill()
mirror_mib = measure_log_mirror(archive) >> 20
get_database_path(archive).unlink()
count = find_active_count(archive.start(), board)
fleet.close()
check_condition(count == 39, f"the count is {count}, expected 39; the log mirror had {mirror_mib} MiB")
