"""Expected: a member reads the group's values, also after a withdrawal from restored headquarters (OG3, OG6).
The rotation omits a member whose grant the restore has lost. In the faulty build that device hides the group's boards
until its grant is repeated. The control syncs the restored archive first.
"""

import shutil

from support.api import find_items
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting, sync_through
from support.operations import build_create, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
tablets = medic, nurse, other = [fleet.add_node(name) for name in ("medic", "nurse", "other")]
fleet.run_command("grant", "medic", "other", "medical", "--data-dir", archive.directory)
sync_through(archive, *tablets)
board = medic.send_request("POST", "/v1/boards", {"name": "Patients", "access_group": "medical"})["id"]
medic.commit_operations(build_create(board, "patient"))
complete_meeting(medic, archive)

backup_path, fleet_path = archive.create_backup(), fleet.directory + "/fleet"
shutil.copytree(fleet_path, fleet_path + ".backup")
fleet.run_command("grant", "nurse", "medical", "--data-dir", archive.directory)
sync_through(archive, *tablets)
complete_join(nurse, archive, board)
archive.restore_backup(backup_path)
shutil.rmtree(fleet_path)
shutil.copytree(fleet_path + ".backup", fleet_path)
if IS_CONTROL:
    complete_meeting(medic, archive)
fleet.run_command("withdraw", "other", "medical", "--data-dir", archive.directory)

sync_through(archive, *tablets)
medic.commit_operations(build_set(board, "patient", allergy="penicillin"))
sync_through(archive, *tablets)
items = find_items(nurse, board)
check_condition(items == medic.read_items(board), f"after complete meetings the member reads {items!a}")
