"""Expected: only the move that lost is a conflict, and not the move that led to the winning delete (I8, I26).
0.4.0: both are listed, so a user is told that a move which took effect was superseded.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_delete, build_move

fleet = Fleet()
archive, winner = fleet.add_node("archive", is_archive=True), fleet.add_node("winner")
boards = {name: winner.create_board(name) for name in ("source", "passed", "lost", "final")}
source, passed, lost, final = boards.values()
winner.commit_operations(build_create(source, "task"))
complete_meeting(winner, archive)
loser = add_holder(fleet, "loser", archive, *boards.values())

winner.commit_operations(build_move(source, "task", passed))
set_clocks(fleet, 10)
loser.commit_operations(build_move(source, "task", lost))
set_clocks(fleet, 20)
winner.commit_operations(build_move(passed, "task", final) if IS_CONTROL else build_delete(passed, "task"))
sync_through(archive, winner, loser)
names = {board: name for name, board in boards.items()}
destinations = sorted(names[conflict["superseded_to"]] for conflict in archive.list_conflicts())
fleet.close()
check_condition(destinations == ["lost"], f"the archive lists the moves to {destinations} as superseded")
