"""Expected: a tablet that has left its last board because it was closed still lists its alerts for 30 days.
An earlier fix: it becomes a gateway and caches that board for its crew mate, which hides the board's alerts.
"""

from support.alerts import list_alerts, send_alert
from support.api import update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board, other_board = archive.create_board(), archive.create_board()
crew = add_holder(fleet, "crew", archive, board, *[other_board] * IS_CONTROL)
mate = add_holder(fleet, "mate", archive, board)
complete_meeting(mate, crew)
alert_id = send_alert(archive, [board], "Evacuate to the safety zone.")
update_board(archive, board, closed=True)
for _ in range(2):
    complete_meeting(crew, archive, metered=True)
check_condition(alert_id in list_alerts(crew), f"the crew lists {list(list_alerts(crew))}, expected {alert_id}")
