"""Expected: the cause of a superseded move is that move's transaction (I26).
Without the fix: it is the move of another task with that id to the same board, in the same second.
"""

import time

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = north, south, losing, winning = [archive.create_board(name) for name in "NSLW"]
item = "2" if IS_CONTROL else "1"
archive.commit_operations(
    build_create(north, "1", {"title": "Cut line"}), build_create(south, item, {"title": "Mop up"})
)
mover, other = (add_holder(fleet, name, archive, *boards) for name in ("mover", "other"))
time.sleep(2.05 - time.time() % 1)  # Both moves fall in one second.
expected = mover.commit_operations(build_move(north, "1", losing))
other.commit_operations(build_move(south, item, losing))
archive.send_request("PUT", "/v1/clock", {"offset_s": 60})
archive.commit_operations(build_move(north, "1", winning))
sync_through(archive, mover, other)
(conflict,) = send_query(archive, "/v1/conflicts", include_causes="true")["conflicts"]
cause = conflict["cause"]
check_condition(cause["transaction"] == expected, f"the cause is by {cause['device_name']!r}, expected 'mover'")
