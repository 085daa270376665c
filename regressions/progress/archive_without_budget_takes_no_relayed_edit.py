"""Expected: an archive takes the edit that a courier carries, whatever its own `--relay-budget` (B2).
In the faulty build the budget limits the archive's request for carried entries, so with a budget of 0 it never asks.
In the control the archive has the default budget.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create

fleet = Fleet()
archive = fleet.add_node("archive", *([] if IS_CONTROL else ["--relay-budget", "0"]), is_archive=True)
author = fleet.add_node("author")
board, courier_board = author.create_board(), author.create_board()
author.commit_operations(build_create(board, "task"), build_create(courier_board, "task"))
complete_meeting(author, archive)
courier = add_holder(fleet, "courier", archive, courier_board)

author.commit_operations(build_create(board, "order"))
complete_meeting(author, courier)
complete_meeting(courier, archive)
is_shown = "order" in archive.read_items(board)
fleet.close()
check_condition(is_shown, "the archive lacks the edit after a complete meeting with the courier")
