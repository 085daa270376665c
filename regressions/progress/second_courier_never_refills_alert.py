"""Expected: after an archive's restore, the round trips of any courier take alerts from their author to the crew.
The defect: a courier that has not met the archive since its backup notices no loss, unless that also lacks entries.
On an uplink, it uploads only the latest kilobyte of the alerts that the archive has confirmed to another courier.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting

ALERT_COUNT = 20

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board, courier_board = archive.create_board("crew"), archive.create_board("courier")
dispatcher, crew = (add_holder(fleet, name, archive, board) for name in ("dispatcher", "crew"))
first_courier, courier = (add_holder(fleet, name, archive, courier_board) for name in ("first", "courier"))
backup = archive.create_backup()
for index in range(ALERT_COUNT):
    text = f"Crew {index}: the fire has crossed the ridge road. Leave by the north track to the safety zone."
    dispatcher.send_request("POST", "/v1/alerts", {"boards": [board], "text": text})
for peer in (dispatcher, archive, dispatcher):
    complete_meeting(first_courier, peer)
if not IS_CONTROL:
    archive.restore_backup(backup)

for _ in range(3):
    complete_meeting(courier, dispatcher)
    for node in (courier, crew):
        complete_meeting(node, archive, metered=True)
alert_count = len(crew.send_request("GET", "/v1/alerts")["alerts"])
check_condition(alert_count == ALERT_COUNT, f"the crew has {alert_count} of {ALERT_COUNT} alerts")
