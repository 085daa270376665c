"""Expected: the first commit of a repeated request counts, also if the restored tablet has a slow clock and uses files.

In the faulty release no file returned the first commit to its author. So the retry counted with its earlier time, and
the saved status lost to an edit that it had followed. The control uses meetings.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_draw, build_set, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_supply(board), build_create(board, "task"))
tablet, mate = (add_holder(fleet, name, archive, board) for name in ("tablet", "mate"))
backup_path, camp_path, reply_path = (f"{fleet.directory}/{name}" for name in ("backup", "camp", "reply"))


def sync_with_archive(may_be_outdated=False):
    if IS_CONTROL:
        complete_meeting(tablet, archive)
        return
    run_cli(tablet, "bundle", "export", camp_path).check_returncode()
    run_cli(archive, "bundle", "import", camp_path, "--reply", reply_path).check_returncode()
    result = run_cli(tablet, "bundle", "import", reply_path)
    assert result.returncode == 0 or (may_be_outdated and "lacks later changes" in result.stderr), result.stderr


run_cli(tablet, "backup", backup_path).check_returncode()
set_clocks(fleet, 600)
mate.commit_operations(build_set(board, "task", status="assigned"))
complete_meeting(tablet, mate)
request = [build_draw(board, 3), build_set(board, "task", status="done")]
tablet.commit_operations(*request, request_id="request")
sync_with_archive()

tablet.restore_backup(backup_path)
tablet.send_request("PUT", "/v1/clock", {"offset_s": -3600})
tablet.commit_operations(*request, request_id="request")
set_clocks(fleet, 600)
# The first reply has the board as it was before the tablet's proof of the retry.
for index in range(4):
    sync_with_archive(may_be_outdated=index == 0)
states = [node.read_items(board) for node in (archive, tablet)]
shown = [(items["task"]["fields"]["status"], items["hose"]["counters"]["count"]) for items in states]
check_condition(set(shown) == {("done", 37)}, f"the statuses and counts are {shown}, expected ('done', 37)")
