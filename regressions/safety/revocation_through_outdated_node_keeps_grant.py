"""Expected: after `revoke`, no member writes under a key that the revoked device has.

Open: if both the restored fleet directory and the node lack the device's grant, no key is rotated, and nothing says so
when that grant arrives. In the control the node has the grant.
"""

import shutil

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_through

fleet = Fleet()
hq, medic, lost = fleet.add_node("hq", is_archive=True), fleet.add_node("medic"), fleet.add_node("lost")
fleet.run_command("grant", "medic", "medical", "--data-dir", hq.directory)
shutil.copytree(f"{fleet.directory}/fleet", f"{fleet.directory}/backup")
fleet.run_command("grant", "lost", "medical", "--data-dir", medic.directory)
complete_meeting(lost, medic)
if IS_CONTROL:
    complete_meeting(medic, hq)
shutil.rmtree(f"{fleet.directory}/fleet")
shutil.copytree(f"{fleet.directory}/backup", f"{fleet.directory}/fleet")

fleet.run_command("revoke", "lost", "--yes", "--data-dir", hq.directory)
sync_through(hq, medic)
(group,) = medic.send_request("GET", "/v1/access-groups")["access_groups"]
device = lost.get_status()["device"]
check_condition(device not in group["members"], f"the revoked device {device} is still in {group}")
