"""Expected: an archive gives the space of its log mirror to the import of a bundle, as it does to a meeting (B2).
Without the fix: the import is one commit, which lacks the space of its checkpoint while more than the margin is free.
So no segment is removed, and each attempt fails with `storage_full`. In the control a meeting brings the transactions.
"""

from pathlib import Path

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.damage import measure_log_mirror
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_draw, build_large_task, build_supply
from support.volumes import Volume


def commit_large_values(count):
    for _ in range(count):
        tablet.commit_operations({**build_large_task(board, "hose", 200_000), "op": "set"})


fleet = Fleet()
archive, tablet = Volume(fleet, "archive", 290, is_archive=True).node, fleet.add_node("tablet")
board, bundle_path = tablet.create_board(), Path(fleet.directory, "camp.bundle")
tablet.commit_operations(build_supply(board))
commit_large_values(550)
complete_meeting(tablet, archive, local=True)
archive.commit_operations(build_draw(board, 1))
assert measure_log_mirror(archive) > 100_000_000, "the log mirror is incomplete"
commit_large_values(220)
tablet.commit_operations(build_draw(board, 2))
error_text = ""
if IS_CONTROL:
    assert any(tablet.sync_with(archive, local=True)["complete"] for _ in range(5)), "no meeting is complete"
else:
    assert run_cli(tablet, "bundle", "export", bundle_path).returncode == 0
    for _ in range(3):
        error_text = run_cli(archive, "bundle", "import", bundle_path).stderr
count, mirror_mib = read_count(archive, board), measure_log_mirror(archive) >> 20
fleet.close()
check_condition(count == 37, f"the count is {count}, expected 37; the log mirror has {mirror_mib} MiB; {error_text!r}")
