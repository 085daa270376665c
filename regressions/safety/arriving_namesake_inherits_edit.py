"""Expected: an edit of a task never changes another task with its id (I9, I15).
One transaction of 0.3.0 has created two tasks with one id. The first is edited while it leaves its board, and the
second moves there afterwards. Both then have the edit.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = dict(zip("VWXYZ", sorted(archive.create_board(name) for name in "abcde"), strict=True))
creates = [build_create(boards["Y"], "1", {"title": "first"}), build_create(boards["X"], "1", {"title": "second"})]
archive.commit_operations(*creates)
alice = add_holder(fleet, "alice", archive, *(boards[name] for name in "VWXYZ"))
bob = add_holder(fleet, "bob", archive, *(boards[name] for name in "VWY"))
carol = add_holder(fleet, "carol", archive, *(boards[name] for name in "VXY"))
upgrade_nodes(*fleet.nodes)


def move_task(node, source, destination, offset_s):
    set_clocks(fleet, offset_s)
    node.commit_operations(build_move(boards[source], "1", boards[destination]))


move_task(carol, "Y", "V", 20)
set_clocks(fleet, 40)
bob.commit_operations(build_set(boards["Y"], "1", status="done"))
move_task(archive, "Y", "Z", 60)
for node, peer in ((bob, carol), (alice, bob), (carol, archive)):
    complete_meeting(node, peer)
move_task(carol, "X", "V", 140)
move_task(alice, "X", "Y", 160)
sync_through(archive, *fleet.nodes[1:], round_count=4)
tasks = [(name, item["fields"]) for name, board in boards.items() for item in archive.read_items(board).values()]
expected = [("Y", {"title": "second"}), ("Z", {"title": "first", "status": "done"})]
check_condition(tasks == expected, f"expected {expected}, got {tasks}")
