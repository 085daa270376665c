"""Expected: `grant` gives no key to a device whose revocation its node has.

Open: only an archive reports the revocations that a restored fleet directory lacks. The control grants through one.
"""

import contextlib
import shutil
import subprocess

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting

fleet = Fleet()
hq, medic, lost = fleet.add_node("hq", is_archive=True), fleet.add_node("medic"), fleet.add_node("lost")
fleet.run_command("grant", "medic", "medical", "--data-dir", hq.directory)
complete_meeting(lost, hq)
shutil.copytree(f"{fleet.directory}/fleet", f"{fleet.directory}/backup")
fleet.run_command("revoke", "lost", "--yes", "--data-dir", hq.directory)
complete_meeting(medic, hq)
shutil.rmtree(f"{fleet.directory}/fleet")
shutil.copytree(f"{fleet.directory}/backup", f"{fleet.directory}/fleet")

node = hq if IS_CONTROL else medic
with contextlib.suppress(subprocess.CalledProcessError):
    fleet.run_command("grant", "lost", "medical", "--data-dir", node.directory)
(group,) = node.send_request("GET", "/v1/access-groups")["access_groups"]
device = lost.get_status()["device"]
check_condition(device not in group["members"], f"the revoked device {device} has joined {group}")
