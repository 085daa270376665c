"""Expected: without an archive too, a concurrent move and edit leave both tasks with one id visible (I9, I15)."""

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
archive = fleet.add_node("archive", is_archive=False)
boards = dict(zip("VWXYZ", sorted(archive.create_board(name) for name in "abcde"), strict=True))
creates = [
    build_create(boards[name], "1", {"title": f"T{index}", "s": f"T{index}-init"}) for index, name in enumerate("WZ")
]
archive.commit_operations(*creates)
alice = add_holder(fleet, "alice", archive, *(boards[name] for name in "VWXYZ"))
bob = add_holder(fleet, "bob", archive, *(boards[name] for name in "VWXYZ"))
carol = add_holder(fleet, "carol", archive, *(boards[name] for name in "VWXYZ"))
upgrade_nodes(*fleet.nodes)
commit_on_task = functools.partial(commit_by_title, fleet, boards)

commit_on_task(60, bob, "T1", "Z", build_move, boards["V"])
commit_on_task(180, archive, "T1", "Z", build_set, s="done")
commit_on_task(780, alice, "T0", "W", build_move, boards["Y"])
sync_through(archive, *fleet.nodes[1:], round_count=6, must_complete=False)
assert not archive.get_status()["missing"]
items = [(name, item["fields"]) for name, board in boards.items() for item in archive.read_items(board).values()]
tasks = sorted((fields["title"], name, fields.get("s")) for name, fields in items if fields)
expected = [("T0", "Y", "T0-init"), ("T1", "V", "done")]
check_condition(tasks == expected, f"expected {expected}, got {tasks}")
