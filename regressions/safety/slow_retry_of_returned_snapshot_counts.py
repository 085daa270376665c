"""Expected: a retry from a slow clock is void, also if its directory has returned as a file system snapshot after a
restored backup has made the first commit (A5, P1, P3). Release 0.6.0 passes.
Without the fix: the backup's notice does not say when it has replaced that lineage, so after a further reboot the
clocks decide. The control omits that reboot.
"""

import os

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.meetings import complete_meeting
from support.operations import build_draw, build_set, build_supply
from support.restored_tablet import RestoredTablet, read_status_and_count
from support.volumes import LIBC, MS_BIND, mount_privately, simulate_reboot

scenario = RestoredTablet()
tablet, board = scenario.tablet, scenario.boards[0]
tablet.restore_backup(tablet.create_backup())
tablet.commit_operations(build_supply(board))
complete_meeting(tablet, scenario.archive)
request = [build_draw(board, 3), build_set(board, "task", status="done")]
backup = tablet.create_backup()
tablet.kill()

mount_privately(backup, tablet.directory, "", MS_BIND, "")
tablet.start()
set_persistent_clocks(scenario.fleet, 600)
scenario.mate.commit_operations(build_set(board, "task", status="assigned"))
complete_meeting(tablet, scenario.mate)
tablet.commit_operations(*request, request_id="request")
complete_meeting(tablet, scenario.archive)
tablet.kill()

assert LIBC.umount(os.fsencode(tablet.directory)) == 0
simulate_reboot()
tablet.start().send_request("PUT", "/v1/clock", {"offset_s": -3600})
tablet.commit_operations(*request, request_id="request")
tablet.send_request("PUT", "/v1/clock", {"offset_s": 600})
tablet.kill()
if not IS_CONTROL:
    simulate_reboot()
tablet.start()
status, count = read_status_and_count(scenario)
check_condition((status, count) == ("done", 37), f"the status is {status!r} and the count {count}")
