"""Expected: concurrent moves of two tasks of 0.3.0 with one id keep both (B1, I15).
Once: without an archive, a task is missing after it has moved to its namesake's first board, while the namesake has
moved to the board that it left. Both tablets store all boards. In the control, one device is an archive.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.namesakes import commit_by_title
from support.operations import build_create, build_move
from support.upgrades import upgrade_nodes, use_previous_release

use_previous_release()
fleet = Fleet()
alice = fleet.add_node("alice", is_archive=IS_CONTROL)
boards = dict(zip("WXYZ", sorted(alice.create_board(name) for name in "abcd"), strict=True))
for title, name in [("T0", "W"), ("T1", "X")]:
    alice.commit_operations(build_create(boards[name], "1", {"title": title}))
bob = add_holder(fleet, "bob", alice, *boards.values())
upgrade_nodes(*fleet.nodes)

moves = [(bob, "T0", "W", "Y"), (bob, "T1", "X", "Z"), (bob, "T1", "Z", "W"), (alice, "T0", "W", "Z")]
for index, (node, title, source, destination) in enumerate(moves):
    commit_by_title(fleet, boards, 60 * (index + 1), node, title, source, build_move, boards[destination])
sync_through(alice, bob, round_count=4)

expected = [("T0", "Z"), ("T1", "W")]
for node in fleet.nodes:
    items = [(name, item) for name, board in boards.items() for item in node.read_items(board).values()]
    tasks = sorted((item["fields"].get("title", ""), name) for name, item in items)
    check_condition(tasks == expected, f"{node.name} shows {tasks}, expected {expected}")
