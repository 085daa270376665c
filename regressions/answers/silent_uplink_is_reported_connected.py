"""Expected: a minute after a live uplink has gone silent, status does not call the peer connected and caught up. An
uplink that is only idle stays connected.
0.5.0: status reports both alike for 250 s. The control silences no link.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create
from support.proxies import StallingProxy

SILENCE_S = 60

fleet = Fleet()
archive = fleet.add_node("hq", is_archive=True)
orders, supplies = archive.create_board("orders"), archive.create_board("supplies")
tablet, idle_tablet = add_holder(fleet, "tablet", archive, orders), add_holder(fleet, "idle", archive, supplies)
proxy = StallingProxy(archive)
complete_meeting(tablet, proxy, metered=True, live=True)
complete_meeting(idle_tablet, archive, metered=True, live=True, relay=False)
if not IS_CONTROL:
    proxy.stalls_redials = True
    proxy.stall_connections()
archive.commit_operations(build_create(orders, "evacuate"))
for _ in range(SILENCE_S):
    time.sleep(1)
    assert idle_tablet.get_status()["sessions"][0]["is_current"], "an idle uplink is not reported as current"

text = run_cli(tablet, "status").stdout
claims = ["connected" in text, "caught up" in text, tablet.get_status()["sessions"][0]["is_current"]]
has_edit = "evacuate" in tablet.read_items(orders)
check_condition(claims == [has_edit] * 3, f"has_edit is {has_edit} after {SILENCE_S} s, and status says: {text}")
