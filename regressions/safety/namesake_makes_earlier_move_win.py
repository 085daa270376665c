"""Expected: the later move wins, also if a namesake moves to the destination of the earlier (I8, I15)."""

import functools

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.namesakes import commit_by_title
from support.operations import build_create, build_move
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = dict(zip("VWXYZ", sorted(archive.create_board(name) for name in "abcde"), strict=True))
creates = [
    build_create(boards["Z"], "1", {"title": "T0", "s": "T0-init"}),
    build_create(boards["W"], "1", {"title": "T1", "s": "T1-init"}),
]
for create in creates:
    archive.commit_operations(create)
alice = add_holder(fleet, "alice", archive, *(boards[name] for name in "WYZ"))
bob = add_holder(fleet, "bob", archive, *(boards[name] for name in "VWXYZ"))
carol = add_holder(fleet, "carol", archive, *(boards[name] for name in "VWZ"))
upgrade_nodes(*fleet.nodes)
commit_on_task = functools.partial(commit_by_title, fleet, boards)

commit_on_task(20, archive, "T1", "W", build_move, boards["V"])
commit_on_task(40, bob, "T1", "W", build_move, boards["Y"])
complete_meeting(carol, bob)
complete_meeting(alice, bob)
complete_meeting(carol, alice)
commit_on_task(160, carol, "T0", "Z", build_move, boards["V"])
complete_meeting(alice, carol)
sync_through(archive, *fleet.nodes[1:], round_count=7)
items = [(name, item["fields"]) for name, board in boards.items() for item in archive.read_items(board).values()]
tasks, expected = (
    sorted((fields["title"], name, fields["s"]) for name, fields in items),
    [("T0", "V", "T0-init"), ("T1", "Y", "T1-init")],
)
check_condition(tasks == expected, f"expected {expected}, got {tasks}")
