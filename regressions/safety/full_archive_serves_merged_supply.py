"""Expected: a tablet that joins at an archive without space for its upgrade later gets the translated board (I15).
Without the fix: the snapshot has no mark, and the tablet keeps a supply with the edit of a task that had its id.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards
from support.operations import build_create, build_delete, build_set, build_supply
from support.upgrades import upgrade_nodes, use_previous_release
from support.volumes import Volume

use_previous_release()
fleet = Fleet()
volume = Volume(fleet, "archive", size_mib=64, is_archive=True)
archive = volume.node
board = archive.create_board()
archive.commit_operations(build_create(archive.create_board("other"), "other"))
first, second = (add_holder(fleet, name, archive, board) for name in ("first", "second"))
first.commit_operations(build_create(board, "1"))
first.commit_operations(build_set(board, "1", status="done"))
first.commit_operations(build_delete(board, "1"))
set_persistent_clocks(fleet, 60)
second.commit_operations(build_supply(board, "1"))
for node in (first, second):
    complete_meeting(node, archive)
archive.kill(signal.SIGTERM)
volume.fill_space(free_bytes=(32 << 20) * IS_CONTROL)
upgrade_nodes(archive)
tablet = fleet.add_node("tablet", "--relay-budget", "0")
tablet.change_replica_set(join=[board])
tablet.sync_with(archive, relay=False)
volume.free_space()
for _ in range(2):
    sync_own_boards(tablet, archive)
items, expected = tablet.read_items(board), archive.read_items(board)
check_condition(items == expected, f"the tablet shows {items}, expected {expected}")
