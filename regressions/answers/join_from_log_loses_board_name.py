"""Expected: a tablet knows the name of a board that it has joined, at the latest after it meets a holder (R14, I28,
B5). Without the fix: without an archive, a tablet with `"relay":false` joins from its log, so no snapshot brings the
name. The name stays null, also after meetings with the board's creator, and the command line cannot address the board
by it.
"""

from support.api import get_board_info
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import sync_own_boards
from support.operations import build_create, build_supply

fleet = Fleet()
creator, mate, joiner = (fleet.add_node(name) for name in ("creator", "mate", "joiner"))
tasks, supplies = creator.create_board("tasks"), creator.create_board("supplies")
creator.commit_operations(build_create(tasks, "task"), build_supply(supplies))
mate.change_replica_set(join=[tasks])
sync_own_boards(mate, creator)
joiner.change_replica_set(join=[tasks, supplies])
if not IS_CONTROL:
    sync_own_boards(joiner, mate)
for _ in range(3):
    sync_own_boards(joiner, creator)
info = get_board_info(joiner, supplies)
assert info["state"] == "active", info
check_condition(
    info["name"] == "supplies", f"after 3 meetings with its creator, the active board has the name {info['name']}"
)
