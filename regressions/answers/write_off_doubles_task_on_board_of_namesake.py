"""Expected: a write-off leaves a task on one board (I12, O9).
Once: a task of 0.3.0 shows twice if, after the written-off move, it has moved to the first board of a
namesake.
"""

import functools

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.namesakes import commit_by_title
from support.operations import build_create, build_move
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = dict(zip("VWXYZ", sorted(archive.create_board(name) for name in "abcde"), strict=True))
creates = [
    build_create(boards[name], "1", {"title": f"T{index}", "s": f"T{index}-init"}) for index, name in enumerate("XW")
]
for create in creates:
    archive.commit_operations(create)
alice = add_holder(fleet, "alice", archive, *(boards[name] for name in "VWXYZ"))
bob = add_holder(fleet, "bob", archive, *(boards[name] for name in "VWXY"))
carol = add_holder(fleet, "carol", archive, *(boards[name] for name in "VXY"))
upgrade_nodes(*fleet.nodes)
commit_on_task = functools.partial(commit_by_title, fleet, boards)

commit_on_task(120, archive, "T0", "X", build_move, boards["V"])
backup = archive.create_backup()
commit_on_task(180, alice, "T1", "W", build_move, boards["Y"], has_all_boards=True)
sync_through(archive, alice, round_count=2)
for node in (bob, carol):
    node.sync_with(archive, metered=True)
archive.restore_backup(backup)
commit_on_task(240, carol, "T1", "Y", build_move, boards["X"])
for _ in range(4):
    for node in (bob, carol):
        node.sync_with(archive, metered=True)
    for gap in archive.get_status()["missing"]:
        fleet.run_command("write-off", gap["first"], gap["last"], "--yes", "--data-dir", archive.directory)
sync_through(archive, bob, carol, round_count=6, must_complete=False)
assert not archive.get_status()["missing"]
items = [(name, item["fields"]) for name, board in boards.items() for item in archive.read_items(board).values()]
tasks = sorted((fields["title"], name, fields.get("s")) for name, fields in items if fields)
expected = [("T0", "V", "T0-init"), ("T1", "X", "T1-init")]
check_condition(tasks == expected, f"expected {expected}, got {tasks}")
