"""Expected: an import skips a task that has moved, and duplicates nothing (C16, C17).
0.4.0: an export names a task by its suffixed id. Once the `duplicate_id` conflict is resolved by a move, importing that
file creates the task a second time, without a warning.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import join_boards
from support.operations import build_create, build_move

fleet = Fleet()
alice, bob = fleet.add_node("alice"), fleet.add_node("bob")
tasks, intake, done = (alice.create_board(name) for name in ("Tasks", "Intake", "Done"))
alice.commit_operations(build_create(intake, "t1", {"title": "Clear road"}))
join_boards(bob, alice, tasks, intake)
alice.commit_operations(build_create(tasks, "t2" if IS_CONTROL else "t1", {"title": "Refuel"}))
bob.commit_operations(build_move(intake, "t1", tasks))
alice.sync_with(bob)
exported = run_cli(alice, "export", "Tasks").stdout
alice.commit_operations(build_move(tasks, max(alice.read_items(tasks)), done))
result = run_cli(alice, "import", "-", stdin=exported)
items = [(item, content["fields"]) for board in (tasks, done) for item, content in alice.read_items(board).items()]
check_condition(len(items) == 2 or result.stderr, f"after the import the two tasks are {items}")
