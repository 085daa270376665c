"""Expected: the import of a file that closes a board succeeds.
An earlier fix: the tablet leaves its last board, joins it again as a gateway, and reports it as unapplied.
"""

import subprocess

from support.api import update_board
from support.case import BINARY, IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
crew, mate = (add_holder(fleet, name, archive, board) for name in ("crew", "mate"))
crew.sync_with(mate)
update_board(mate, board, **({"name": "renamed"} if IS_CONTROL else {"closed": True}))
mate.sync_with(archive)
path = fleet.directory + "/reply.bundle"
subprocess.run([BINARY, "bundle", "export", path, "--all-boards", "--data-dir", archive.directory], check=True)
result = subprocess.run(
    [BINARY, "bundle", "import", path, "--data-dir", crew.directory], capture_output=True, text=True
)
check_condition(result.returncode == 0, f"the import fails with {result.stderr}")
