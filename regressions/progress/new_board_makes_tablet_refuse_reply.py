"""Expected: a reply updates a tablet that has created a board since its export, which no file of an archive can have.

In the faulty release it applied no board once the tablet had met a crew mate or restarted. The control creates none.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_draw, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_supply(board))
tablet, mate, dispatcher = (add_holder(fleet, name, archive, board) for name in ("tablet", "mate", "dispatcher"))

camp_path, reply_path = fleet.directory + "/camp.bundle", fleet.directory + "/reply.bundle"
for day_index in range(3):
    dispatcher.commit_operations(build_draw(board, 1))
    complete_meeting(dispatcher, archive)
    run_cli(tablet, "bundle", "export", camp_path).check_returncode()
    run_cli(archive, "bundle", "import", camp_path, "--reply", reply_path).check_returncode()
    if not IS_CONTROL:
        tablet.commit_operations(build_create(tablet.create_board(f"day-{day_index}"), "task"))
    sync_through(tablet, mate)
    result = run_cli(tablet, "bundle", "import", reply_path)
count = read_count(tablet, board)
check_condition(count == 37, f"after 3 round trips the count is {count}, expected 37: {result.stderr.strip()}")
