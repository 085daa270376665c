"""Expected: an archive gives the cause of a lost move, with the draw that still counts (I26).
The binary: there is no cause if the transaction of that move also created the task.
"""

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_draw, build_move, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = source, losing_board, winning_board = [archive.create_board(name) for name in ("source", "losing", "winning")]
archive.commit_operations(build_supply(source))
loser, winner = (add_holder(fleet, name, archive, *boards) for name in ("loser", "winner"))
create = build_create(source, "1", {"title": "Cut line"})
operations = [create, build_move(source, "1", losing_board), build_draw(source, 3)]
if IS_CONTROL:
    loser.commit_operations(operations.pop(0))
transaction = loser.commit_operations(*operations)
winner.send_request("PUT", "/v1/clock", {"offset_s": 5})
winner.commit_operations(create, build_move(source, "1", winning_board))
sync_through(archive, loser, winner)

conflicts = send_query(archive, "/v1/conflicts", include_causes="true")["conflicts"]
causes = [entry.get("cause", {}).get("transaction") for entry in conflicts if entry["superseded_to"] == losing_board]
check_condition(causes == [transaction], f"the archive lists {conflicts}")
