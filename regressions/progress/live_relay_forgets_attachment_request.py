"""Expected: a tablet requests an attachment until it arrives, so it gets it once its gateway's uplink returns after 49
hours. Release 0.7.0: the gateway drops the carried request after two days, and a live session states each request only
once. The attachment does not arrive although both sessions are live, and reading it again changes nothing. The
control's outage takes 47 hours.
"""

import os
import time

from support.attachments import add_attachment, get_attachment_state, read_attachment
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting
from support.testbed import wait_until

MAINTENANCE_INTERVAL_S = 60

fleet = Fleet()
hq, gateway, tablet = fleet.add_node("hq", is_archive=True), fleet.add_node("gateway"), fleet.add_node("tablet")
content = os.urandom(5000)
path = add_attachment(hq, content)
complete_meeting(gateway, hq)
complete_join(tablet, hq, hq.create_board())
complete_meeting(tablet, gateway, live=True)
assert read_attachment(tablet, path) is None
time.sleep(1)

for node in fleet.nodes:
    node.send_request("PUT", "/v1/clock", {"offset_s": (47 if IS_CONTROL else 49) * 3600})
time.sleep(MAINTENANCE_INTERVAL_S + 5)
complete_meeting(gateway, hq, live=True)
duration_s = wait_until(lambda: read_attachment(tablet, path) == content, 70, 0.5)
assert len(gateway.get_status()["sessions"]) == 2
check_condition(
    duration_s is not None,
    f"70 s after the uplink has returned, the attachment is {get_attachment_state(tablet, path)} on the tablet, "
    f"and {get_attachment_state(gateway, path)} on the gateway",
)
