"""Expected: round trips of files refill a restored archive from the author, as a meeting does.

In the faulty release no option put an archived transaction in a file. So the archive never regained it, and held back
every later edit of that camp. The control's backup has the transaction.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import add_holder
from support.operations import build_draw, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_supply(board))
tablet = add_holder(fleet, "tablet", archive, board)
camp_path, reply_path = fleet.directory + "/camp.bundle", fleet.directory + "/reply.bundle"


def exchange_files():
    run_cli(tablet, "bundle", "export", camp_path, "--all-boards").check_returncode()
    run_cli(archive, "bundle", "import", camp_path, "--reply", reply_path).check_returncode()
    run_cli(tablet, "bundle", "import", reply_path).check_returncode()


backup_path = archive.create_backup()
transaction = tablet.commit_operations(build_draw(board, 1))
exchange_files()
assert tablet.get_transaction_state(transaction) == "archived"
archive.restore_backup(archive.create_backup() if IS_CONTROL else backup_path)
tablet.commit_operations(build_draw(board, 2))
for _ in range(5):
    exchange_files()
count, status = read_count(archive, board), archive.get_status()
check_condition(
    count == 37,
    f"after 5 round trips the archive shows the count {count}, expected 37; "
    f"held_back_count is {status['held_back_count']} and missing_count {status['missing_count']}",
)
