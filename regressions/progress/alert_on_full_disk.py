"""Expected: a tablet whose catch-up does not fit on its disk still receives and sends alerts, while any space is
left. Without any, it refuses to send with `storage_full`, and gets what it has missed once it has space."""

import base64
import os
import time

from support.alerts import acknowledge_alert, list_alerts, send_alert
from support.case import check_condition
from support.fleet import ApiError, Fleet
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "tablet", 24)
tablet, archive = volume.node, fleet.add_node("archive", is_archive=True)
board = archive.create_board()
tablet.change_replica_set(join=[board])
assert tablet.sync_with(archive)["complete"]
for index in range(100):
    fields = {str(part): base64.b64encode(os.urandom(36_000)).decode() for part in range(4)}
    archive.commit_operations({"op": "create", "board": board, "item": str(index), "fields": fields})
order = send_alert(archive, [board], "Evacuate")
volume.fill_space()
assert not tablet.sync_with(archive)["complete"]
check_condition(order in list_alerts(tablet), "the alert has failed with the catch-up")
acknowledge_alert(tablet, order)

accepted, codes = set(), []
for index in range(900):
    volume.fill_space()
    try:
        accepted.add(send_alert(tablet, [board], "x" * 1000, request_id=str(index)))
    except ApiError as error:
        codes.append(error.code)
        break
check_condition(codes == ["storage_full"], f"the refusals are {codes}")
check_condition(set(list_alerts(tablet)) == accepted | {order}, "a refused alert is listed")
missed = {send_alert(archive, [board], "y" * 1000) for _ in range(200)}
tablet.sync_with(archive)
delivered = list_alerts(archive)
check_condition(accepted <= set(delivered), "the alerts of the full tablet have not left it")
check_condition(delivered[order]["acknowledged_by"] == ["tablet"], "its acknowledgement has not left it")

volume.free_space()
while tablet.get_status()["disk"]["is_full"]:
    time.sleep(0.1)
tablet.sync_with(archive)
check_condition(missed <= set(list_alerts(tablet)), "the alerts that did not fit have not followed")
