"""Expected: a reply that brings all that an archive has renews `current_as_of_s`, also after a commit on that archive.

In the faulty release the age stayed at the time of the archive's first own commit. The control commits on the tablet.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder
from support.operations import build_draw, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_supply(board))
tablet = add_holder(fleet, "tablet", archive, board)
camp_path, reply_path = fleet.directory + "/camp.bundle", fleet.directory + "/reply.bundle"
(tablet if IS_CONTROL else archive).commit_operations(build_draw(board, 1))
for day_count in range(1, 6):
    set_clocks(fleet, day_count * DAY_S)
    run_cli(tablet, "bundle", "export", camp_path).check_returncode()
    run_cli(archive, "bundle", "import", camp_path, "--reply", reply_path).check_returncode()
    run_cli(tablet, "bundle", "import", reply_path).check_returncode()
assert read_count(tablet, board) == 39
status = tablet.get_status()
age_s = status["now_s"] - (status["current_as_of_s"] or 0)
check_condition(age_s < 2 * DAY_S, f"after 5 daily round trips the boards are {age_s / DAY_S:.1f} days old")
