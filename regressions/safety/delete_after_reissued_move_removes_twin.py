"""Expected: a delete removes the task that its author showed (I15, O11).
Two tasks of 0.3.0 with one id move to one board. If the move of the deleted one is written off and
reissued, the other must stay.
"""

import functools

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.namesakes import commit_by_title
from support.operations import build_create, build_delete, build_move
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = dict(zip("VWXYZ", sorted(archive.create_board(name) for name in "abcde"), strict=True))
creates = [
    build_create(boards[name], "1", {"title": f"T{index}", "s": f"T{index}-init"}) for index, name in enumerate("ZW")
]
archive.commit_operations(*creates)
alice = add_holder(fleet, "alice", archive, *(boards[name] for name in "VWXYZ"))
bob = add_holder(fleet, "bob", archive, *(boards[name] for name in "VYZ"))
carol = add_holder(fleet, "carol", archive, *(boards[name] for name in "VXY"))
upgrade_nodes(*fleet.nodes)
commit_on_task = functools.partial(commit_by_title, fleet, boards)

commit_on_task(60, archive, "T1", "W", build_move, boards["X"])
backup = archive.create_backup()
commit_on_task(180, alice, "T0", "Z", build_move, boards["X"], has_all_boards=True)
sync_through(archive, alice, round_count=2)
for node in (bob, carol):
    node.sync_with(archive, metered=True)
archive.restore_backup(backup)
commit_on_task(300, carol, "T0", "X", build_delete)
for _ in range(4):
    for node in (bob, carol):
        node.sync_with(archive, metered=True)
    for gap in archive.get_status()["missing"]:
        fleet.run_command("write-off", gap["first"], gap["last"], "--yes", "--data-dir", archive.directory)
sync_through(archive, *fleet.nodes[1:], round_count=6, must_complete=False)
assert not archive.get_status()["missing"]
items = [(name, item["fields"]) for name, board in boards.items() for item in archive.read_items(board).values()]
tasks = sorted((fields["title"], name, fields.get("s")) for name, fields in items if fields)
expected = [("T1", "X", "T1-init")]
check_condition(tasks == expected, f"expected {expected}, got {tasks}")
