"""Expected: files that are attached to one item concurrently all stay: on two devices, by parallel commands, and on a
restored device. A file also stays if another device removes the one that it replaces.
The default field names recur, so two writers must never choose the same one. The control attaches one
file.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_create(board, "line"))
crew = add_holder(fleet, "crew", archive, board)
names = set()


def attach_file(node, name):
    path = Path(fleet.directory, name)
    path.write_text(name)
    run_cli(node, "attachment", "add", str(path), "--item", "line").check_returncode()
    names.add(name)


backup = crew.create_backup()
attach_file(crew, "before the restore.jpg")
if not IS_CONTROL:
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda index: attach_file(archive, f"parallel {index}.jpg"), range(6)))
    attach_file(archive, "parallel 0.jpg")
    sync_through(archive, crew)
    crew.restore_backup(backup)
    attach_file(crew, "after the restore.jpg")
    sync_through(archive, crew)
    # Both devices remove a file, and one replaces it meanwhile.
    fields = crew.read_items(board)["line"]["fields"]
    (field,) = (field for field, value in fields.items() if value["size"] == len("after the restore.jpg"))
    crew.commit_operations(build_set(board, "line", **{field: None}))
    names.remove("after the restore.jpg")
    attach_file(crew, "replacement.jpg")
    archive.send_request("PUT", "/v1/clock", {"offset_s": 10})
    archive.commit_operations(build_set(board, "line", **{field: None}))
sync_through(archive, crew)
fields = crew.read_items(board)["line"]["fields"]
check_condition(len(fields) == len(names), f"the files {sorted(names)} were attached, and the item has {fields}")
