"""A restored backup commits a request, and the directory that it has replaced returns as a file system snapshot."""

import os

from support.case import check_condition
from support.clocks import set_persistent_clocks
from support.meetings import complete_meeting
from support.operations import build_draw, build_set, build_supply
from support.restored_tablet import RestoredTablet, read_status_and_count
from support.volumes import LIBC, MS_BIND, mount_privately, simulate_reboot


def check_slow_retry_of_snapshot(reboots_before_backup, reboots_after_retry):
    """The snapshot repeats the request with a slow clock. The first commit must count."""
    scenario = RestoredTablet()
    tablet, board = scenario.tablet, scenario.boards[0]
    tablet.restore_backup(tablet.create_backup())
    tablet.commit_operations(build_supply(board))
    complete_meeting(tablet, scenario.archive)
    request = [build_draw(board, 3), build_set(board, "task", status="done")]
    backup = tablet.create_backup()
    tablet.kill()

    if reboots_before_backup:
        simulate_reboot()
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
    if reboots_after_retry:
        simulate_reboot()
    tablet.start()
    status, count = read_status_and_count(scenario)
    check_condition((status, count) == ("done", 37), f"the status is {status!r} and the count {count}")
