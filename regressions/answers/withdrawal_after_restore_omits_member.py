"""Expected: a device that a withdrawal from restored headquarters has omitted hides the group's boards, and is not
listed as a member, until its grant is repeated (OG3, OG6). In a faulty build it stays a member, shows later values as
U+FFFD, and writes under a key that the withdrawn device has. The control syncs the restored archive first.
"""

import shutil

from support.api import find_items
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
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
complete_join(other, archive, board)
archive.restore_backup(backup_path)
shutil.rmtree(fleet_path)
shutil.copytree(fleet_path + ".backup", fleet_path)
if IS_CONTROL:
    complete_meeting(medic, archive)
fleet.run_command("withdraw", "other", "medical", "--data-dir", archive.directory)

sync_through(archive, *tablets)
medic.commit_operations(build_set(board, "patient", allergy="penicillin"))
sync_through(archive, *tablets)
items, expected = find_items(nurse, board), medic.read_items(board)
members = archive.send_request("GET", "/v1/access-groups")["access_groups"][0]["members"]
is_listed = nurse.get_status()["device"] in members
assert is_listed or not IS_CONTROL, members
if not is_listed:
    try:
        nurse.commit_operations(build_set(board, "patient", ward="4"))
        check_condition(False, "the omitted device has accepted a write")
    except ApiError as error:
        assert error.code == "board_forbidden", error

fleet.run_command("grant", "nurse", "medical", "--data-dir", archive.directory)
sync_through(archive, *tablets)
later_items = find_items(nurse, board)
check_condition(find_items(other, board) == "board_forbidden", "the withdrawn device reads the board")
check_condition(
    items == (expected if is_listed else "board_forbidden") and later_items == expected,
    f"the device reads {items!a} while is_listed is {is_listed}, and {later_items!a} after a repeated grant",
)
