"""Expected: an archive that lists a board's transactions as missing does not make that board current on a joiner (O21).
0.4.0: the joiner shows the board empty, with `current_as_of_s` at the present.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import Fleet
from support.operations import build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
author, witness, joiner = (fleet.add_node(name) for name in ("author", "witness", "joiner"))
empty_backup = archive.create_backup()
board = author.create_board()
witness.create_board("other")
author.commit_operations(build_supply(board))
author.sync_with(archive)
archived_s = archive.get_status()["now_s"]
witness.sync_with(archive, metered=True)
set_persistent_clocks(fleet, 2 * DAY_S)
if not IS_CONTROL:
    archive.restore_backup(empty_backup)
witness.sync_with(archive, metered=True)
missing = archive.get_status()["missing"]
joiner.change_replica_set(join=[board])
joiner.sync_with(archive)
row = joiner.send_request("GET", f"/v1/boards?ids={board}")["boards"][0]
check_condition(
    row["state"] != "active" or "hose" in joiner.read_items(board) or (row["current_as_of_s"] or 0) <= archived_s,
    f"the archive lacks {missing}, archived at {archived_s}; the joiner shows no items, and the board as {row}",
)
