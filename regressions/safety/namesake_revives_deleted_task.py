"""Expected: a delete beats an earlier move, also if a namesake moves to the same board (I8, I15)."""

import functools

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.namesakes import commit_by_title
from support.operations import build_create, build_delete, build_move
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = dict(zip("VWXYZ", sorted(archive.create_board(name) for name in "abcde"), strict=True))
creates = [
    build_create(boards["V"], "1", {"title": "T0", "s": "T0-init"}),
    build_create(boards["W"], "1", {"title": "T1", "s": "T1-init"}),
]
for create in creates:
    archive.commit_operations(create)
alice = add_holder(fleet, "alice", archive, *(boards[name] for name in "VWY"))
bob = add_holder(fleet, "bob", archive, *(boards[name] for name in "VWXYZ"))
carol = add_holder(fleet, "carol", archive, *(boards[name] for name in "VWXYZ"))
upgrade_nodes(*fleet.nodes)
commit_on_task = functools.partial(commit_by_title, fleet, boards)

complete_meeting(archive, carol)
complete_meeting(archive, bob)
commit_on_task(120, carol, "T1", "W", build_move, boards["X"])
commit_on_task(140, bob, "T1", "W", build_delete)
commit_on_task(180, bob, "T0", "V", build_move, boards["X"])
sync_through(archive, *fleet.nodes[1:], round_count=7)
items = [(name, item["fields"]) for name, board in boards.items() for item in archive.read_items(board).values()]
tasks, expected = sorted((fields["title"], name, fields["s"]) for name, fields in items), [("T0", "X", "T0-init")]
check_condition(tasks == expected, f"expected {expected}, got {tasks}")
