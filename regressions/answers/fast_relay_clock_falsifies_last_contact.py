"""Expected: an archive keeps a tablet's latest report, and a relay's wrong clock changes no other device's times (G9,
O22). The binary: an old report from a courier whose clock is fast is dated "now", and replaces a later, direct report.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_supply
from support.testbed import wait_until

HOUR_S = 3600
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
courier, tablet = fleet.add_node("courier"), fleet.add_node("tablet")


def set_time(hour_count):
    nodes = (archive, courier, tablet)
    # The dialed node can end its session after the dialer, and would date that contact by the new time.
    assert wait_until(lambda: not any(node.get_status()["sessions"] for node in nodes), timeout_s=60) is not None
    for node in nodes:
        error_s = 24 * HOUR_S if node is courier and not IS_CONTROL else 0
        node.send_request("PUT", "/v1/clock", {"offset_s": hour_count * HOUR_S + error_s})


first_board, second_board = archive.create_board("first"), archive.create_board("second")
set_time(0)
complete_meeting(tablet, archive, join=[first_board])
complete_meeting(courier, tablet)
set_time(1)
complete_meeting(tablet, archive, join=[second_board])
set_time(20)
transaction = archive.commit_operations(build_supply(second_board))
complete_meeting(courier, archive)

(device,) = archive.send_request("GET", "/v1/devices?search=tablet")["devices"]
silent_hours = round((archive.get_status()["now_s"] - device["last_contact_s"]) / HOUR_S)
holders = archive.send_request("GET", f"/v1/transactions/{transaction}/holders")
check_condition(
    (silent_hours, device["board_count"], holders["unconfirmed"]) == (19, 2, ["tablet"]),
    f"the tablet has 2 boards, lacks the transaction and was last met 19 hours ago, but the archive says "
    f"{device['board_count']} boards, {silent_hours} hours ago and the holders {holders}",
)
