"""Expected: the reply to a gateway's file updates the camp's tablets, also if other tablets pass while it travels.

In the faulty release the gateway cached each visitor's board, which the reply then lacked, so it applied no board.
The control has no visitors.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_draw, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board, *other_boards = boards = [archive.create_board(f"board-{index}") for index in range(4)]
archive.commit_operations(*map(build_supply, boards))
crew, dispatcher = (add_holder(fleet, name, archive, board) for name in ("crew", "dispatcher"))
visitors = [add_holder(fleet, f"visitor-{index}", archive, other) for index, other in enumerate(other_boards)]
gateway = fleet.add_node("gateway")
complete_meeting(gateway, archive)
sync_through(gateway, crew)
complete_meeting(gateway, archive)

camp_path, reply_path = fleet.directory + "/camp.bundle", fleet.directory + "/reply.bundle"
for visitor in visitors:
    dispatcher.commit_operations(build_draw(board, 1))
    complete_meeting(dispatcher, archive)
    run_cli(gateway, "bundle", "export", camp_path).check_returncode()
    run_cli(archive, "bundle", "import", camp_path, "--reply", reply_path).check_returncode()
    if not IS_CONTROL:
        sync_through(gateway, visitor)
    result = run_cli(gateway, "bundle", "import", reply_path)
    sync_through(gateway, crew)
count = read_count(crew, board)
check_condition(count == 37, f"after 3 round trips the count is {count}, expected 37: {result.stderr.strip()}")
