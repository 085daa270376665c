"""Expected: a file that is attached after a restore replaces no earlier file of the item.

A file system snapshot that is restored with a reboot keeps the lineage, so a faulty build chooses the same field name
again. The control restores a copy of the directory.
"""

import shutil
from pathlib import Path

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create
from support.volumes import simulate_reboot

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_create(board, "line"))
crew = add_holder(fleet, "crew", archive, board)


def attach_file(name):
    path = Path(fleet.directory, name)
    path.write_text(name)
    run_cli(crew, "attachment", "add", str(path), "--item", "line").check_returncode()
    sync_through(archive, crew)


def restore_snapshot(backup):
    """Keeps the inodes and times of the `lineage` files, which only a start changes, as a snapshot does."""
    crew.kill()
    for path in Path(crew.directory).iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        elif not path.name.startswith("lineage"):
            path.unlink()
    shutil.copytree(backup, crew.directory, ignore=shutil.ignore_patterns("lineage*"), dirs_exist_ok=True)
    # `copytree` has set the directory's times apart, as a move does.
    Path(crew.directory).touch()
    simulate_reboot()
    crew.start()


backup = crew.create_backup()
attach_file("before.jpg")
(crew.restore_backup if IS_CONTROL else restore_snapshot)(backup)
attach_file("after.jpg")
fields = archive.read_items(board)["line"]["fields"]
check_condition(len(fields) == 2, f"two files were attached, and the item has {fields}")
