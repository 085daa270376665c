"""Expected: `include_departures` gives the board that the departed task moved to, whatever the wall clocks (A9, G7).
0.4.0: among the items that have had the id it selects the highest stamp. After a move from a slow clock, it gives the
destination of an earlier, deleted task.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import join_boards
from support.operations import build_create, build_delete, build_move

fleet = Fleet()
alice, bob = fleet.add_node("alice"), fleet.add_node("bob", f"--clock-offset-s={0 if IS_CONTROL else -60}")
boards = intake, north, south = [alice.create_board(name) for name in ("Intake", "North", "South")]
for operation in (build_create(intake, "1"), build_move(intake, "1", north), build_delete(north, "1")):
    alice.commit_operations(operation)
join_boards(bob, alice, *boards)
for operation in (build_create(intake, "1"), build_move(intake, "1", south)):
    bob.commit_operations(operation)
departures = bob.read_snapshot(include_departures=True)["boards"][intake]["departures"]
check_condition(departures["1"] == south, f"the task moved to South ({south}), and the departures are {departures}")
