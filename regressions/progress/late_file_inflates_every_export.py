"""Expected: a file has archived transactions only if a device has lost them (OF2, OF8).
A faulty archive concludes from a file that a meeting has overtaken that the tablet has lost its later transactions,
and no meeting ends that request. In the control the file arrives before the meeting.
"""

import os

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_large_task

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board, other_board = archive.create_board(), archive.create_board("other")
tablet, other = add_holder(fleet, "tablet", archive, board), add_holder(fleet, "other", archive, other_board)
late_path, other_path, reply_path = (f"{fleet.directory}/{name}.bundle" for name in ("late", "other", "reply"))

run_cli(tablet, "bundle", "export", late_path).check_returncode()
if IS_CONTROL:
    run_cli(archive, "bundle", "import", late_path).check_returncode()
for index in range(20):
    tablet.commit_operations(build_large_task(board, f"task-{index}", 50_000))
sync_through(archive, tablet)
if not IS_CONTROL:
    run_cli(archive, "bundle", "import", late_path).check_returncode()
sync_through(archive, tablet)

run_cli(other, "bundle", "export", other_path).check_returncode()
run_cli(archive, "bundle", "import", other_path, "--reply", reply_path).check_returncode()
length = os.path.getsize(reply_path)
check_condition(length < 50_000, f"the reply to another camp with one empty board has {length} B")
