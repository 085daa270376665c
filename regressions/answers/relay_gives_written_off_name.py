"""Expected: after the write-off of two renames, all holders of the board show its first name (O9, B5).
The replacing snapshot comes from a relay that has heard only of the first rename.
"""

from support.api import get_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder
from support.operations import build_draw, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board("Division A")
archive.commit_operations(build_supply(board))
author, witness = (add_holder(fleet, name, archive, board) for name in ("author", "witness"))
tablet = add_holder(fleet, "tablet", archive, board)
relay = fleet.add_node("relay")
relay.sync_with(archive)
backup = archive.create_backup()
update_board(author, board, name="Division Y")
author.sync_with(archive)
if not IS_CONTROL:
    relay.sync_with(archive)
update_board(author, board, name="Division Z")
author.sync_with(archive)
author.kill()
for node in (tablet, witness):
    node.sync_with(archive, relay=False)
for node in (tablet, witness, relay):
    node.send_request("POST", "/v1/compact")
archive.restore_backup(backup)
witness.commit_operations(build_draw(board, 1))
witness.sync_with(archive, relay=False)
(missing,) = archive.get_status()["missing"]
fleet.run_command("write-off", missing["first"], missing["last"], "--yes", "--data-dir", archive.directory)
for _ in range(4):
    relay.sync_with(archive)
    tablet.sync_with(relay)
assert tablet.read_items(board) == archive.read_items(board)
name = get_board_info(tablet, board)["name"]
check_condition(name == "Division A", f"before it meets the archive, the tablet shows the name {name!r}")
for node in (tablet, witness, relay) * 3:
    node.sync_with(archive)
names = {node.name: get_board_info(node, board)["name"] for node in (archive, witness, tablet, relay)}
check_condition(set(names.values()) == {"Division A"}, f"the devices show the names {names}")
