"""Expected: a tablet learns the name of its active board once the archive that it meets has that name (R14, B5).
0.4.0: a tablet with `"relay":false` gets a name only with the snapshot. If the archive had the board's
entries before its name, the name stays null.
"""

from support.api import get_board_info
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_own_boards
from support.operations import build_create, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
creator, mate, joiner = map(fleet.add_node, ("creator", "mate", "joiner"))
tasks, supplies = creator.create_board("tasks"), creator.create_board("supplies")
creator.commit_operations(build_create(tasks, "task"), build_supply(supplies))
mate.change_replica_set(join=[tasks])
sync_own_boards(mate, creator)
sync_own_boards(mate, archive)
if IS_CONTROL:
    complete_meeting(creator, archive)
joiner.change_replica_set(join=[supplies])
sync_own_boards(joiner, archive)
complete_meeting(creator, archive)
assert get_board_info(archive, supplies)["name"] == "supplies"
for peer in (archive, creator) * 2:
    sync_own_boards(joiner, peer)
info = get_board_info(joiner, supplies)
assert info["state"] == "active", info
check_condition(info["name"] == "supplies", f"after 4 further meetings the active board has the name {info['name']}")
