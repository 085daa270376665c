"""Expected: an acknowledgement that has returned reaches the alert's sender in the next complete meeting (M4, M7).
Faulty: a tablet above its alert limit evicts the acknowledged alert at once, with the only copy of the acknowledgement.
"""

from support.alerts import acknowledge_alert, list_alerts, send_alert
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting

fleet = Fleet()
crew = fleet.add_node("crew")
board = crew.create_board()
senders = [add_holder(fleet, f"sender-{index}", crew, board) for index in range(4)]
dispatcher = add_holder(fleet, "dispatcher", crew, board)
for sender in senders:
    for index in range(10 if IS_CONTROL else 900):
        send_alert(sender, [board], f"Weather report {index}")
    complete_meeting(sender, crew)
    sender.kill()
for index in range(600):
    send_alert(crew, [board], f"Position report {index}")
alert_id = send_alert(dispatcher, [board], "Evacuate")
complete_meeting(dispatcher, crew)
acknowledge_alert(crew, alert_id)
is_listed = alert_id in list_alerts(crew)
for _ in range(2):
    complete_meeting(dispatcher, crew)
names = list_alerts(dispatcher)[alert_id]["acknowledged_by"]
check_condition(names == ["crew"], f"acknowledged_by is {names}, and is_listed on the crew is {is_listed}")
