"""Expected: a `superseded_move` closes when its task leaves the winning board, and devices that store every board and
have the same transactions list the same conflicts (I26, B5).
0.4.0: the archive lists the closed conflict with the task's next board as the winner, and the tablet lists none.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_delete, build_move

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
north, south, east = (archive.create_board(name) for name in ("north", "south", "east"))
archive.commit_operations(build_create(north, "task"))
archive.commit_operations(build_move(north, "task", east))
loser = add_holder(fleet, "loser", archive, north, east)
winner, leader = (add_holder(fleet, name, archive, north, south, east) for name in ("winner", "leader"))
loser.commit_operations(build_move(east, "task", north))
set_clocks(fleet, 10)
winner.commit_operations(build_move(east, "task", south))
complete_meeting(winner, leader)
if not IS_CONTROL:
    winner.commit_operations(build_delete(south, "task"))
complete_meeting(leader, loser)
set_clocks(fleet, 20)
leader.commit_operations(build_move(south, "task", east))
sync_through(archive, winner, loser, leader)
lists = [node.list_conflicts() for node in (archive, leader)]
check_condition(lists[0] == lists[1], f"the archive lists {lists[0]}, and a tablet with every board {lists[1]}")
