"""Expected: a fresh file of the archive completes the join of a tablet that has left its other boards."""

import subprocess

from support.case import BINARY, IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
old_board, new_board = archive.create_board(), archive.create_board()
archive.commit_operations(build_create(old_board, "first"), build_create(new_board, "first"))
crew, other = add_holder(fleet, "crew", archive, old_board), add_holder(fleet, "other", archive, new_board)
crew.change_replica_set(join=[new_board], leave=[old_board])
other.commit_operations(build_create(new_board, "second"))
complete_meeting(other, archive)
if not IS_CONTROL:
    archive.commit_operations(build_create(new_board, "third"))
path = fleet.directory + "/reply.bundle"
subprocess.run([BINARY, "bundle", "export", path, "--all-boards", "--data-dir", archive.directory], check=True)
result = subprocess.run(
    [BINARY, "bundle", "import", path, "--data-dir", crew.directory], capture_output=True, text=True
)
check_condition(result.returncode == 0, f"the import fails with {result.stderr}")
check_condition(crew.read_items(new_board) == archive.read_items(new_board), "the boards differ")
