"""Expected: each of two tasks of 0.3.0 with one id ends on one board (I8, I15).
Once: without an archive or a tablet that stores all their boards, one shows twice.
"""

import functools

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.namesakes import commit_by_title
from support.operations import build_create, build_move
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
founder = fleet.add_node("founder", is_archive=False)
boards = dict(zip("VWXYZ", sorted(founder.create_board(name) for name in "abcde"), strict=True))
origins = [boards[name] for name in "WY"]
creates = [build_create(board, "1", {"title": f"T{index}", "s": "open"}) for index, board in enumerate(origins)]
for create in creates:
    founder.commit_operations(create)
held = {"alice": "VYZ", "bob": "VWYZ", "carol": "WX"}
tablets = alice, bob, carol = [add_holder(fleet, name, founder, *map(boards.get, held[name])) for name in held]
upgrade_nodes(*fleet.nodes)
commit_on_task = functools.partial(commit_by_title, fleet, boards)


def list_tasks(node, names):
    items = [(name, item["fields"]) for name in names for item in node.read_items(boards[name]).values()]
    return sorted((fields["title"], name, fields.get("s")) for name, fields in items)


commit_on_task(60, alice, "T1", "Y", build_move, boards["Z"])
commit_on_task(120, bob, "T0", "W", build_move, boards["Z"])
alice.sync_with(bob)
commit_on_task(360, carol, "T0", "W", build_move, boards["X"])
commit_on_task(720, bob, "T0", "Z", build_move, boards["W"])
for day in (1, 5, 9):
    set_clocks_and_wait(fleet, day * DAY_S)
    sync_through(alice, bob, carol)
    sync_through(bob, carol)
expected = [("T0", "W", "open"), ("T1", "Z", "open")]
shown = {node.name: list_tasks(node, held[node.name]) for node in tablets}
is_correct = all(shown[name] == [task for task in expected if task[1] in held[name]] for name in held)
check_condition(is_correct, f"expected {expected}, got {shown}")
