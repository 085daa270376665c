"""Expected: an edit that is concurrent with a move reaches the task (I9).
Actual: the edit reaches an archive that has separated the task and does not know its successor, and is lost.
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
creates = [
    build_create(boards["V"], "1", {"title": "first", "status": "open"}),
    build_create(boards["Z"], "1", {"title": "second", "status": "open"}),
]
archive.commit_operations(*creates)
second_archive = fleet.add_node("second_archive", is_archive=True)
sync_through(archive, second_archive)
alice = add_holder(fleet, "alice", archive, *(boards[name] for name in "VWY"))
bob = add_holder(fleet, "bob", archive, *(boards[name] for name in "XYZ"))
carol = add_holder(fleet, "carol", archive, *(boards[name] for name in "VXY"))
dave = add_holder(fleet, "dave", archive, boards["V"])
upgrade_nodes(*fleet.nodes)
set_clocks(fleet, 10)
dave.commit_operations(build_set(boards["V"], "1", status="done"))


def move_task(node, source, destination, offset_s):
    set_clocks(fleet, offset_s)
    node.commit_operations(build_move(boards[source], "1", boards[destination]))


move_task(bob, "Z", "Y", 20)
complete_meeting(bob, archive)
move_task(alice, "V", "Y", 60)
complete_meeting(bob, carol)
move_task(archive, "V", "Z", 100)
complete_meeting(alice, carol)
move_task(archive, "Z", "W", 140)
complete_meeting(second_archive, carol)
complete_meeting(dave, second_archive)
sync_through(archive, alice, bob, carol, second_archive, round_count=4)
sync_through(archive, dave, second_archive, round_count=4)
tasks = [(name, item["fields"]) for name, board in boards.items() for item in archive.read_items(board).values()]
statuses = [(name, fields["status"]) for name, fields in tasks]
check_condition(statuses == [("W", "done"), ("Y", "open")], f"expected the status 'done' only on W, got {tasks}")
