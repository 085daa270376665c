"""Expected: an alert is as durable as a transaction. After an archive's restore, a courier's round trips take both from
their author to the archive, and on to the crew.
Without the fix: on an uplink, a courier uploads only the latest kilobyte of the alerts that an archive has confirmed.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create

ALERT_COUNT = 20

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board, courier_board = archive.create_board("crew"), archive.create_board("courier")
dispatcher, crew = (add_holder(fleet, name, archive, board) for name in ("dispatcher", "crew"))
courier = add_holder(fleet, "courier", archive, courier_board)
backup = archive.create_backup()
dispatcher.commit_operations(build_create(board, "task"))
for index in range(ALERT_COUNT):
    text = f"Crew {index}: the fire has crossed the ridge road. Leave by the north track to the safety zone."
    dispatcher.send_request("POST", "/v1/alerts", {"boards": [board], "text": text})
complete_meeting(courier, dispatcher)
complete_meeting(courier, archive, metered=True)
if not IS_CONTROL:
    archive.restore_backup(backup)

for _ in range(3):
    complete_meeting(courier, dispatcher)
    for node in (courier, crew):
        complete_meeting(node, archive, metered=True)
assert "task" in crew.read_items(board)
alert_count = len(crew.send_request("GET", "/v1/alerts")["alerts"])
check_condition(alert_count == ALERT_COUNT, f"the crew has the transaction, but {alert_count} of {ALERT_COUNT} alerts")
