"""Expected: a device without the grant lists no alert of a restricted board (RB1, RB3).
A faulty build accepts an alert to a board that is joined by id before its name and the grant have arrived. It is in
plain text, and the filter for forbidden boards looks only at the text.
"""

from support.alerts import list_alerts, send_alert
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import complete_meeting

fleet = Fleet()
archive, chief = fleet.add_node("archive", is_archive=True), fleet.add_node("chief")
medic, contractor = fleet.add_node("medic"), fleet.add_node("contractor")
fleet.run_command("grant", "chief", "medic", "medical", "--data-dir", chief.directory)
board = chief.send_request("POST", "/v1/boards", {"name": "Patients", "access_group": "medical"})["id"]
complete_meeting(chief, archive)
for node in medic, contractor:
    node.change_replica_set(join=[board])
if IS_CONTROL:
    complete_meeting(medic, archive)
try:
    send_alert(medic, [board], "Jane Doe needs insulin")
except ApiError as error:
    print("refused:", error)
for node in medic, contractor:
    complete_meeting(node, archive)
texts = {node.name: [alert["text"] for alert in list_alerts(node).values()] for node in (archive, contractor)}
check_condition(not any(texts.values()), f"devices without the grant list {texts}")
