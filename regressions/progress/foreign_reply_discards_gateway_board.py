"""Expected: an import is safe on any device, so a gateway still passes on an edit that it has (OF1, OF6, OF7, B2).
A faulty gateway drops each board that an archive's file lacks, also if that file answers another device, and reports
success. In the control the gateway does not import that file.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, gateway = fleet.add_node("archive", is_archive=True), fleet.add_node("gateway")
shared_board, board = archive.create_board("shared"), archive.create_board("crew")
dispatcher = add_holder(fleet, "dispatcher", archive, shared_board, board)
dispatcher.commit_operations(build_supply(shared_board), build_supply(board))
complete_meeting(dispatcher, archive)
visitor, tablet = add_holder(fleet, "visitor", archive, shared_board), add_holder(fleet, "tablet", archive, board)
for _ in range(3):
    sync_through(gateway, visitor, tablet, round_count=1)
    complete_meeting(gateway, archive, metered=True)
reply_path = fleet.directory + "/reply.bundle"


def write_reply(node, changed_board):
    dispatcher.commit_operations(build_draw(changed_board, 1))
    complete_meeting(dispatcher, archive)
    camp_path = node.directory + ".bundle"
    run_cli(node, "bundle", "export", camp_path).check_returncode()
    run_cli(archive, "bundle", "import", camp_path, "--reply", reply_path).check_returncode()


write_reply(gateway, board)
run_cli(gateway, "bundle", "import", reply_path).check_returncode()
write_reply(visitor, shared_board)
output = None if IS_CONTROL else run_cli(gateway, "bundle", "import", reply_path).stdout.strip()
sync_through(gateway, tablet, must_complete=False)
count = read_count(tablet, board)
check_condition(count == 39, f"after three meetings the count is {count}, expected 39; the import said {output!r}")
