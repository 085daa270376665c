"""An archive with its whole log mirror refuses a bundle for lack of space, and then loses its database."""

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


def check_refused_import(task_count):
    """The bundle has `task_count` tasks of 200 kB, and the disk has 41 MiB free. The control imports nothing."""
    fleet = Fleet()
    archive, tablet = Volume(fleet, "archive", 110, is_archive=True).node, fleet.add_node("tablet")
    board, bundle_path = tablet.create_board(), Path(fleet.directory, "camp.bundle")
    tablet.commit_operations(build_supply(board))
    for _ in range(150):
        tablet.commit_operations({**build_large_task(board, "hose", 200_000), "op": "set"})
    complete_meeting(tablet, archive, local=True)
    archive.commit_operations(build_draw(board, 1))
    assert measure_log_mirror(archive) > 29_000_000, "the log mirror is incomplete"
    for index in range(task_count):
        tablet.commit_operations(build_large_task(board, f"task-{index}", 200_000))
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
