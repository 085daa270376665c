"""Expected: concurrent moves lose no task (I8, I15).
Two tasks of 0.3.0 have one id. The first moves away and back, and concurrently to a third board. The second moves to
the board of the first, and concurrently to that third board. The first task must not disappear.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = dict(zip("VWXYZ", sorted(archive.create_board(name) for name in "abcde"), strict=True))
creates = [build_create(boards["W"], "1", {"title": "first"}), build_create(boards["V"], "1", {"title": "second"})]
for create in creates:
    archive.commit_operations(create)
alice = add_holder(fleet, "alice", archive, *(boards[name] for name in "VWXYZ"))
bob = add_holder(fleet, "bob", archive, *(boards[name] for name in "VWXYZ"))
carol = add_holder(fleet, "carol", archive, *(boards[name] for name in "VWY"))
upgrade_nodes(*fleet.nodes)


def move_task(node, source, destination, offset_s):
    set_clocks(fleet, offset_s)
    node.commit_operations(build_move(boards[source], "1", boards[destination]))


move_task(archive, "W", "Z", 20)
move_task(bob, "V", "Y", 40)
move_task(carol, "W", "Y", 60)
move_task(archive, "Z", "W", 80)
complete_meeting(alice, carol)
move_task(alice, "V", "W", 120)
sync_through(archive, *fleet.nodes[1:], round_count=4)
tasks = [(name, item["fields"]) for name, board in boards.items() for item in archive.read_items(board).values()]
titles = sorted(fields["title"] for _, fields in tasks)
check_condition(titles == ["first", "second"], f"expected each task once, got {tasks}")
