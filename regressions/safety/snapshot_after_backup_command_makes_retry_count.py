"""Expected: a returning snapshot's first commit counts (A5, G7), also if the retry is from the output of `ridgesync
backup`, nothing was committed before that backup, and a reboot precedes both starts. The control has no reboots.
"""

import os

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.clocks import set_persistent_clocks
from support.meetings import complete_meeting
from support.operations import build_set
from support.restored_tablet import RestoredTablet
from support.volumes import LIBC, MS_BIND, mount_privately


def reboot_tablet():
    # An empty file system stands for the reboot. Only this process and its later children see it.
    assert IS_CONTROL or LIBC.mount(b"tmpfs", b"/dev/shm", b"tmpfs", 0, b"") == 0
    tablet.start()


scenario = RestoredTablet()
tablet, board, backup = scenario.tablet, scenario.boards[0], f"{scenario.fleet.directory}/backup"
tablet.restore_backup(tablet.create_backup("earlier"))
assert run_cli(tablet, "backup", backup).returncode == 0
request = build_set(board, "task", status="started")
tablet.commit_operations(request, request_id="request")
complete_meeting(tablet, scenario.mate)
scenario.mate.commit_operations(build_set(board, "task", status="done"))
tablet.kill()
mount_privately(backup, tablet.directory, "", MS_BIND, "")
reboot_tablet()
set_persistent_clocks(scenario.fleet, 600)
tablet.commit_operations(request, request_id="request")
complete_meeting(tablet, scenario.archive, relay=False)
tablet.kill()
assert LIBC.umount(os.fsencode(tablet.directory)) == 0
reboot_tablet()
status = scenario.read_outcome()[0]["task"]["status"]
check_condition(status == "done", f"the devices show the status {status!r}, expected 'done'")
