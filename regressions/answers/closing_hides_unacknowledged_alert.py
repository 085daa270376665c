"""Expected: a crew sees an alert until it acknowledges it, also if the dispatcher closes the board afterwards.
Without the fix: the tablet leaves the closed board in the meeting that brings the alert, and so never lists it.
"""

from support.api import update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board("Division B")
dispatcher, crew = (add_holder(fleet, name, archive, board) for name in ("dispatcher", "crew"))
dispatcher.send_request("POST", "/v1/alerts", {"boards": [board], "text": "Division B is closed. Evacuate now."})
if not IS_CONTROL:
    update_board(dispatcher, board, closed=True)
for node in (dispatcher, crew):
    complete_meeting(node, archive, metered=True)

alerts = crew.send_request("GET", "/v1/alerts?unacknowledged=true")["alerts"]
check_condition(len(alerts) == 1, f"after a complete meeting the crew lists the alerts {alerts}")

crew.send_request("POST", f"/v1/alerts/{alerts[0]['id']}/ack")
crew.send_request("POST", "/v1/compact")
boards = crew.read_snapshot()["boards"]
check_condition((board in boards) == IS_CONTROL, f"after the acknowledgement the crew has the boards {list(boards)}")
