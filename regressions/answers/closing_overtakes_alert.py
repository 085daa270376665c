"""Expected: a crew sees an alert on a board that is closed afterwards, also behind a backlog of its other alerts.
Without the fix: the catch-up overtakes the backlog, and the tablet leaves the closed board before that alert.
"""

from support.api import update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet, Proxy
from support.meetings import add_holder, complete_meeting
from support.operations import build_random_text

# 30 suffice. With more, a stall of the tablet does not let the alert arrive first.
BACKLOG_COUNT = 150


def send_alerts(board, texts):
    for text in texts:
        dispatcher.send_request("POST", "/v1/alerts", {"boards": [board], "text": text})


fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board, other_board = archive.create_board("Division B"), archive.create_board("Weather")
dispatcher, crew = (add_holder(fleet, name, archive, board, other_board) for name in ("dispatcher", "crew"))
reports = [build_random_text(1_000, index) for index in range(0 if IS_CONTROL else BACKLOG_COUNT + 5)]
send_alerts(other_board, reports[5:])
send_alerts(board, ["Evacuate"])
update_board(dispatcher, board, closed=True)
send_alerts(other_board, reports[:5])
complete_meeting(dispatcher, archive)
complete_meeting(crew, Proxy(archive, round_trip_s=0.6, bytes_per_s=20_000), metered=True)

texts = [alert["text"] for alert in crew.send_request("GET", "/v1/alerts?unacknowledged=true")["alerts"]]
check_condition("Evacuate" in texts, f"after a complete meeting the crew lists {len(texts)} alerts, but not that one")
