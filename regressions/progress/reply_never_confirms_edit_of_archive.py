"""Expected: a tablet's reply tells an archive that its own transaction has a second copy, so later files omit it.

In the faulty release it stayed `saved`, and each file of the archive repeated it. The control adds meetings.
"""

import json

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_draw, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_supply(board))
tablet = add_holder(fleet, "tablet", archive, board)
file_path, reply_path = fleet.directory + "/hq.bundle", fleet.directory + "/reply.bundle"
transaction = archive.commit_operations(build_draw(board, 3))
for _ in range(4):
    summary = json.loads(run_cli(archive, "bundle", "export", file_path, "--all-boards", "--json").stdout)
    run_cli(tablet, "bundle", "import", file_path, "--reply", reply_path).check_returncode()
    run_cli(archive, "bundle", "import", reply_path).check_returncode()
    if IS_CONTROL:
        sync_through(archive, tablet)
assert read_count(tablet, board) == 37
state = archive.get_transaction_state(transaction)
check_condition(state == "archived", f"after 4 round trips the state is {state!r}, and the last file has {summary}")
