"""Expected: `revoke` rotates a group's key, also if a restored fleet directory lacks one of the remaining members.
Release 0.7.0 submitted the revocation and then failed, so the members kept writing under the revoked tablet's key.
The control restores a copy that has the member.
"""

import shutil

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import complete_meeting

fleet = Fleet()
fleet_directory, backup_directory = f"{fleet.directory}/fleet", f"{fleet.directory}/backup"
hq, lost = fleet.add_node("hq", is_archive=True), fleet.add_node("lost")
shutil.copytree(fleet_directory, backup_directory)
medic = fleet.add_node("medic")
if IS_CONTROL:
    shutil.copytree(fleet_directory, backup_directory, dirs_exist_ok=True)
fleet.run_command("grant", "lost", "medic", "medical", "--data-dir", hq.directory)
shutil.rmtree(fleet_directory)
shutil.copytree(backup_directory, fleet_directory)

result = run_cli(hq, "revoke", "lost", "--fleet-dir", fleet_directory)
complete_meeting(medic, hq)
(group,) = medic.send_request("GET", "/v1/access-groups")["access_groups"]
check_condition(
    group["members"] == [medic.get_status()["device"]] and group["epoch"] == 1,
    f"the group is {group}, and the command's standard error was {result.stderr!r}",
)
