"""Expected: a withdrawn device stays withdrawn, also if headquarters is restored and then withdraws another device.

In the faulty release both rotations had one epoch, and each granted it to the device that the other withdrew. Both
devices were members again on every node, and read later values. The control syncs the restored archive first.
"""

import shutil

from support.api import find_items
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting, sync_through
from support.operations import build_create, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
tablets = medic, first, second = [fleet.add_node(name) for name in ("medic", "first", "second")]
fleet.run_command("grant", "medic", "first", "second", "medical", "--data-dir", archive.directory)
sync_through(archive, *tablets)
board = medic.send_request("POST", "/v1/boards", {"name": "Patients", "access_group": "medical"})["id"]
medic.commit_operations(build_create(board, "patient"))
complete_meeting(medic, archive)
for tablet in (first, second):
    complete_join(tablet, archive, board)

# One machine has the archive and the fleet directory.
backup_path, fleet_path = archive.create_backup(), fleet.directory + "/fleet"
shutil.copytree(fleet_path, fleet_path + ".backup")
fleet.run_command("withdraw", "first", "medical", "--data-dir", archive.directory)
sync_through(archive, *tablets)
assert find_items(first, board) == "board_forbidden"
archive.restore_backup(backup_path)
shutil.rmtree(fleet_path)
shutil.copytree(fleet_path + ".backup", fleet_path)
if IS_CONTROL:
    complete_meeting(medic, archive)
fleet.run_command("withdraw", "second", "medical", "--data-dir", archive.directory)

sync_through(archive, *tablets)
medic.attempt_commit(build_set(board, "patient", diagnosis="secret"))
sync_through(archive, *tablets)
results = {tablet.name: find_items(tablet, board) for tablet in (first, second)}
check_condition(set(map(str, results.values())) == {"board_forbidden"}, f"the withdrawn devices read {results}")
