"""Expected: an export can be imported (C12). Two tasks with one id of 250 bytes meet on a board. The control: 240."""

import contextlib

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move

with contextlib.closing(Fleet()) as fleet:
    archive, item = fleet.add_node("archive", is_archive=True), "t" * (240 if IS_CONTROL else 250)
    source, destination = archive.create_board("A"), archive.create_board("B")
    archive.commit_operations(build_create(source, item))
    crew = add_holder(fleet, "crew", archive, destination)
    crew.commit_operations(build_create(destination, item))
    archive.commit_operations(build_move(source, item, destination))
    sync_through(archive, crew)
    result = run_cli(fleet.add_node("empty"), "import", "-", stdin=run_cli(archive, "export").stdout)
    check_condition(result.returncode == 0, result.stderr)
    check_condition("Imported 2 items" in result.stdout, result.stdout)
    result = run_cli(archive, "import", "-", stdin=run_cli(archive, "export").stdout)
    check_condition("Imported 0 items" in result.stdout and not result.stderr, f"on the exporting node: {result}")
