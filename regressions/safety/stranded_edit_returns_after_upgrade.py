"""Expected: an upgraded archive delivers an edit that a repair of 0.4.0 has left in the slot of a delete that lost.
0.4.0: the edit stays there.
"""

from support.case import check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_delete, build_move, build_set
from support.upgrades import upgrade_nodes, use_release_0_4

use_release_0_4()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = board_x, board_y, board_z = [archive.create_board(name) for name in "XYZ"]
# The keys lead from the board of the create to the deleted slot for only one of the tasks.
TASKS = ("from X", "from Y")
archive.commit_operations(build_create(board_x, "from X"), build_create(board_y, "from Y"))
archive.commit_operations(build_move(board_y, "from Y", board_x))
archive.commit_operations(*[build_move(board_x, task, board_y) for task in TASKS])
alice, bob = (add_holder(fleet, name, archive, *boards) for name in ("alice", "bob"))
carol = add_holder(fleet, "carol", archive, board_y)
set_persistent_clocks(fleet, 60)
alice.commit_operations(*[build_move(board_y, task, board_x) for task in TASKS])
sync_through(archive, alice, bob)
set_persistent_clocks(fleet, 120)
carol.commit_operations(*[build_set(board_y, task, note="Road closed") for task in TASKS])
carol.commit_operations(*[build_delete(board_y, task) for task in TASKS])
sync_through(archive, carol)
set_persistent_clocks(fleet, 180)
alice.commit_operations(*[build_move(board_x, task, board_z) for task in TASKS])
bob.commit_operations(*[build_set(board_x, task, status="urgent") for task in TASKS])
sync_through(alice, bob)
for node in (alice, bob):
    node.change_replica_set(leave=[board_y])
sync_through(archive, alice, bob, carol)


def read_notes():
    return [item["fields"].get("note") for item in archive.read_items(board_z).values()]


assert read_notes() == [None, None]
upgrade_nodes(archive)
# A commit waits for the archive's first flush.
archive.create_board("other")
check_condition(read_notes() == ["Road closed"] * 2, f"after the upgrade the notes are {read_notes()}")
