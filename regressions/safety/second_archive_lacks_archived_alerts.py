"""Expected: alerts travel along every chain of meetings that transactions do, also through an archive that replaces a
destroyed one, or is cut off from the other.
Without the fix: on an uplink, an archive gets only the latest kilobyte of the alerts that another has confirmed.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create

ALERT_COUNT = 20

fleet = Fleet()
first, second = (fleet.add_node(name, is_archive=True) for name in ("first", "second"))
board = first.create_board()
complete_meeting(second, first)
dispatcher, crew = (add_holder(fleet, name, first, board) for name in ("dispatcher", "crew"))
dispatcher.commit_operations(build_create(board, "task"))
for index in range(ALERT_COUNT):
    text = f"Crew {index}: the fire has crossed the ridge road. Leave by the north track to the safety zone."
    dispatcher.send_request("POST", "/v1/alerts", {"boards": [board], "text": text})
if not IS_CONTROL:
    complete_meeting(dispatcher, first, metered=True)
first.kill()

for node in (dispatcher, crew) * 3:
    complete_meeting(node, second, metered=True)
assert "task" in crew.read_items(board)
alert_count = len(crew.send_request("GET", "/v1/alerts")["alerts"])
check_condition(alert_count == ALERT_COUNT, f"the crew has the transaction, but {alert_count} of {ALERT_COUNT} alerts")
