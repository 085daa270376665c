"""Expected: a restored tablet that has synced by file, and shows its own later draw, knows that request.

In the faulty release `resolve` answered `cancelled`, so a client that follows "Lost responses" drew again, and every
device showed 34 instead of 37. The control uses meetings.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_draw, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_supply(board))
tablet = add_holder(fleet, "tablet", archive, board)
backup_path, camp_path, reply_path = (f"{fleet.directory}/{name}" for name in ("backup", "camp", "reply"))


def sync_with_archive():
    for _ in range(3):
        if IS_CONTROL:
            complete_meeting(tablet, archive)
            continue
        run_cli(tablet, "bundle", "export", camp_path).check_returncode()
        run_cli(archive, "bundle", "import", camp_path, "--reply", reply_path).check_returncode()
        run_cli(tablet, "bundle", "import", reply_path).check_returncode()


run_cli(tablet, "backup", backup_path).check_returncode()
tablet.commit_operations(build_draw(board, 3), request_id="first")
sync_with_archive()
tablet.restore_backup(backup_path)
sync_with_archive()
assert read_count(tablet, board) == 37
outcome = tablet.send_request("POST", "/v1/requests/resolve", {"request_id": "first"})["outcome"]
if outcome == "cancelled":
    tablet.commit_operations(build_draw(board, 3), request_id="second")
sync_with_archive()
count = read_count(archive, board)
check_condition(outcome == "committed", f"the outcome is {outcome!r}, and the count ends at {count}, expected 37")
