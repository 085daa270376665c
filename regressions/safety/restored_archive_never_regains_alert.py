"""Expected: an alert is as durable as a transaction. After an archive's restore, complete meetings on an uplink take
both from their author to the archive, and on to the crew.
Without the fix: the author has learned from a courier that the archive stores the alert, and never uploads it again.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create

fleet = Fleet()
archive, courier = fleet.add_node("archive", is_archive=True), fleet.add_node("courier")
board = archive.create_board()
dispatcher, crew = (add_holder(fleet, name, archive, board) for name in ("dispatcher", "crew"))
backup = archive.create_backup()
dispatcher.commit_operations(build_create(board, "task"))
dispatcher.send_request("POST", "/v1/alerts", {"boards": [board], "text": "Evacuate"})
for peer in (dispatcher, archive, dispatcher):
    complete_meeting(courier, peer)
if not IS_CONTROL:
    archive.restore_backup(backup)

for node in (dispatcher, crew) * 3:
    complete_meeting(node, archive, metered=True)
assert "task" in crew.read_items(board)
alerts = crew.send_request("GET", "/v1/alerts")["alerts"]
check_condition(len(alerts) == 1, "after 3 rounds of complete meetings the crew has the transaction, but no alert")
