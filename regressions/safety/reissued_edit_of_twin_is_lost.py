"""Expected: a reissued edit of a task of 0.3.0 returns, also if the task has a twin (B2, O11)."""

import functools

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.namesakes import commit_by_title
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = dict(zip("VWXYZ", sorted(archive.create_board(name) for name in "abcde"), strict=True))
creates = [
    build_create(boards[name], "1", {"title": f"T{index}", "s": f"T{index}-init"}) for index, name in enumerate("XZ")
]
archive.commit_operations(*creates)
alice = add_holder(fleet, "alice", archive, *(boards[name] for name in "VWXYZ"))
bob = add_holder(fleet, "bob", archive, *(boards[name] for name in "VWXY"))
carol = add_holder(fleet, "carol", archive, *(boards[name] for name in "WXYZ"))
upgrade_nodes(*fleet.nodes)
commit_on_task = functools.partial(commit_by_title, fleet, boards)

commit_on_task(60, archive, "T1", "Z", build_move, boards["Y"])
commit_on_task(120, carol, "T1", "Z", build_move, boards["Y"])
backup = archive.create_backup()
commit_on_task(180, alice, "T1", "Z", build_set, s="T1-3", has_all_boards=True)
sync_through(archive, alice, round_count=2)
for node in (bob, carol):
    node.sync_with(archive, metered=True)
archive.restore_backup(backup)
commit_on_task(240, bob, "T0", "X", build_move, boards["V"])
for _ in range(4):
    for node in (bob, carol):
        node.sync_with(archive, metered=True)
    for gap in archive.get_status()["missing"]:
        fleet.run_command("write-off", gap["first"], gap["last"], "--yes", "--data-dir", archive.directory)
commit_on_task(540, bob, "T1", "Y", build_move, boards["X"])
sync_through(archive, *fleet.nodes[1:], round_count=6, must_complete=False)
assert not archive.get_status()["missing"]
items = [(name, item["fields"]) for name, board in boards.items() for item in archive.read_items(board).values()]
tasks = sorted((fields["title"], name, fields.get("s")) for name, fields in items if fields)
expected = [("T0", "V", "T0-init"), ("T1", "X", "T1-3")]
check_condition(tasks == expected, f"expected {expected}, got {tasks}")
