"""Expected: a relay with room and a live uplink brings a requested attachment to its crew mate. Release 0.7.0: it
leaves the requests of others to its leader, although the attachment exceeds that leader's `--attachment-budget`. Nobody
downloads it for as long as the leader is present, and the requester's status has no `lacks_room`. The control gives the
leader the default budget.
"""

import os

from support.attachments import add_attachment, read_attachment
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting
from support.testbed import wait_until

fleet = Fleet()
hq = fleet.add_node("hq", is_archive=True)
leader = fleet.add_node("leader", *([] if IS_CONTROL else ["--attachment-budget", "100000"]))
relay, requester = fleet.add_node("relay"), fleet.add_node("requester")
board, content = hq.create_board(), os.urandom(500_000)
path = add_attachment(hq, content)
for node in (leader, relay, requester):
    complete_join(node, hq, board)
complete_meeting(relay, leader, live=True, local=True)
for node in (leader, relay):
    complete_meeting(node, hq, live=True, metered=True)
complete_meeting(requester, relay, live=True, local=True)

duration_s = wait_until(lambda: read_attachment(requester, path) == content, 70, 0.5)
assert len(relay.get_status()["sessions"]) == 3
status = requester.send_request("GET", path + "/status")
check_condition(duration_s is not None, f"after 70 s of live sessions, the requester's status is {status}")
