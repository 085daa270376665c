"""Expected: devices with the same transactions list the same lost moves for a winning board that they store (B5, I26).
Once: a tablet moves a task on before it gets a concurrent departure and that departure's repair. It lists that
move as lost for good, and the archive, which has closed the conflict, does not.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move

fleet = Fleet()
archive, first_loser = fleet.add_node("archive", is_archive=True), fleet.add_node("first_loser")
depot, north, south = (first_loser.create_board(name) for name in ("depot", "north", "south"))
first_loser.commit_operations(build_create(depot, "task"))
first_loser.commit_operations(build_move(depot, "task", north))
complete_meeting(first_loser, archive)
second_loser = add_holder(fleet, "second_loser", archive, depot, north, south)
winner = add_holder(fleet, "winner", archive, north, south)

moves = [
    (first_loser, north, depot),
    (second_loser, north, south),
    (second_loser, south, depot),
    (winner, north, south),
]
for index, (node, source, destination) in enumerate(moves):
    set_clocks(fleet, 10 * index)
    node.commit_operations(build_move(source, "task", destination))
complete_meeting(winner, archive)
set_clocks(fleet, 100)
if IS_CONTROL:
    sync_through(archive, first_loser, second_loser, winner)
winner.commit_operations(build_move(south, "task", north))
names = {depot: "depot", north: "north", south: "south"}
for day in range(0, 10, 2):
    set_clocks_and_wait(fleet, 200 + day * DAY_S)
    sync_through(archive, first_loser, second_loser, winner)
    lists = {
        node.name: [
            (names[entry["superseded_to"]], names[entry["winner"]], entry["id"]) for entry in node.list_conflicts()
        ]
        for node in fleet.nodes
    }
assert all("task" in node.read_items(north) for node in fleet.nodes)
fleet.close()
check_condition(all(listed == lists["archive"] for listed in lists.values()), f"the lost moves differ: {lists}")
