"""Expected: a tablet that joins a board gets its earlier alerts in one complete meeting with a holder, also if it has
relayed and evicted them. An earlier fix: its position in the holder's log still covers the board.
"""

from concurrent.futures import ThreadPoolExecutor

from support.alerts import list_alerts, send_alert
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
own_board, later_board, busy_board = (archive.create_board(name) for name in ("own", "later", "busy"))
crews = [
    add_holder(fleet, "joiner", archive, own_board),
    add_holder(fleet, "rejoiner", archive, own_board, later_board),
]
alert_id = send_alert(archive, [later_board], "Evacuate to the safety zone.")
for crew in crews:
    complete_meeting(crew, archive)
    crew.change_replica_set(leave=[later_board])
# A tablet stores 4,096 alerts.
for index in range(4 if IS_CONTROL else 5):
    sender = add_holder(fleet, f"sender-{index}", archive, busy_board)
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(send_alert, [sender] * 900, [[busy_board]] * 900, ["Check in."] * 900))
    for crew in crews:
        complete_meeting(crew, sender)
    sender.kill()
for crew in crews:
    crew.change_replica_set(join=[later_board])
    complete_meeting(crew, archive)
    check_condition(alert_id in list_alerts(crew), f"{crew.name} lists {list(list_alerts(crew))}, expected {alert_id}")
