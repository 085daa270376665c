"""Expected: a follower of `unacknowledged=true` gets an event when an alert that it has received leaves that list (M3).
0.6.0: it gets none for the acknowledgement, nor for a later removal, so it shows the alert for good.
"""

import http.client
import json

from support.alerts import acknowledge_alert, send_alert
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting


def read_alert(response):
    return json.loads(next(line for line in response if line.startswith(b"data:"))[5:])


fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board, other_board = archive.create_board("Division B"), archive.create_board("Division C")
alert_id = send_alert(archive, [board], "Road 4 is closed")
crew = add_holder(fleet, "crew", archive, board, other_board)
connection = http.client.HTTPConnection("127.0.0.1", crew.api_port, timeout=120)
path = "/v1/alerts?follow=true" + ("" if IS_CONTROL else "&unacknowledged=true")
connection.request("GET", path, headers={"Authorization": f"Bearer {crew.token}"})
response = connection.getresponse()
assert read_alert(response)["id"] == alert_id
acknowledge_alert(crew, alert_id)
complete_meeting(crew, archive)
crew.change_replica_set(leave=[board])

# The event of a later alert marks the end of those about the first.
send_alert(archive, [other_board], "Road 5 is closed")
complete_meeting(crew, archive)
event = read_alert(response)
check_condition(event["id"] == alert_id, "the stream has no event for the acknowledgement or for the removal")
