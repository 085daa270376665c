"""Expected: a tablet that shows a task names that task's board as the `winner` of its lost move, like the archive (B5,
I26). Once: the first board that records the conflict lists it. If that is the source, which a later repair does not
reach, the tablet names a board whose move has itself lost.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
names = {archive.create_board(name): name for name in ("source", "lost", "interim", "detour", "final")}
source, lost, interim, detour, final = names
archive.commit_operations(build_create(source, "task"))
movers = [add_holder(fleet, f"mover{index}", archive, *names) for index in range(3)]
reader = add_holder(fleet, "reader", archive, final, *[source] * (not IS_CONTROL))

for index, destination in enumerate((detour, lost, interim)):
    set_clocks(fleet, 10 * index)
    movers[index].commit_operations(build_move(source, "task", destination))
    if index == 0:
        complete_meeting(movers[0], archive)
sync_through(archive, *movers[1:])
set_clocks(fleet, 100)
movers[0].commit_operations(build_move(detour, "task", final))
sync_through(archive, *movers, reader)

assert "task" in reader.read_items(final)
winners = {
    node.name: [names[entry["winner"]] for entry in node.list_conflicts() if entry["superseded_to"] == lost]
    for node in (archive, reader)
}
fleet.close()
check_condition(
    winners["reader"] == winners["archive"] == ["final"],
    f"both show the task on the board final, but the winners of the move to the board lost are {winners}",
)
