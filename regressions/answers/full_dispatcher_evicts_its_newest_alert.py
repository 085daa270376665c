"""Expected: the sender of an alert lists it, and gets its acknowledgements, while older alerts stay (M2, M5).
Faulty: a tablet at its alert limit evicts each own alert once an archive has it, before older ones of other senders.
"""

from support.alerts import acknowledge_alert, list_alerts, send_alert
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
dispatcher, crew = (add_holder(fleet, name, archive, board) for name in ("dispatcher", "crew"))
for sender_index in range(5):
    sender = add_holder(fleet, f"sender-{sender_index}", archive, board)
    for index in range(10 if IS_CONTROL else 819):
        send_alert(sender, [board], f"Weather report {index}")
    complete_meeting(sender, archive)
    sender.kill()
complete_meeting(dispatcher, archive)
alert_id = send_alert(dispatcher, [board], "Evacuate")
sync_through(archive, dispatcher, crew)
acknowledge_alert(crew, alert_id)
complete_meeting(crew, archive)
send_alert(archive, [board], "Weather report")
sync_through(archive, dispatcher)
alerts = list_alerts(dispatcher)
check_condition(
    alerts.get(alert_id, {}).get("acknowledged_by") == ["crew"],
    f"the dispatcher lists {len(alerts)} alerts, and its own as {alerts.get(alert_id)}",
)
