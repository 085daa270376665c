"""Expected: a crew lists an alert on one of its boards, also if the same meeting removes that from its assignment.
A faulty build left the board by itself, so no user ever saw the alert.
"""

from support.alerts import list_alerts, send_alert
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
crew_board, first, second = (archive.create_board(name) for name in ("Crew 12", "Division A", "Division B"))
archive.send_request("PATCH", f"/v1/boards/{crew_board}/assignment", {"boards": [first]})
crew = add_holder(fleet, "crew", archive, crew_board, first)
crew.send_request("PATCH", "/v1/assignments", {"follow": [crew_board]})
alert_id = send_alert(archive, [first], "Evacuate Division A now.")
archive.send_request("PATCH", f"/v1/boards/{crew_board}/assignment", {"boards": [second] + [first] * IS_CONTROL})
complete_meeting(crew, archive)
check_condition(alert_id in list_alerts(crew), f"the crew lists {list(list_alerts(crew))}, expected {alert_id}")
