"""Expected: a sync that joins a name does not join the board that had it earlier, whatever the peer knows (A19).
Without the fix: the names of a peer that stores neither board win, also if they are the older ones.
"""

from support.api import update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet

fleet = Fleet()
archive, relay, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("relay"), fleet.add_node("tablet")
own_board, old_board, new_board = (archive.create_board(name) for name in ("Crew 7", "Today", "Tomorrow"))
relay.sync_with(archive, join=[own_board], relay=False, names=not IS_CONTROL)
update_board(archive, old_board, name="Yesterday")
update_board(archive, new_board, name="Today")
fleet.add_node("witness").sync_with(archive, join=[old_board, new_board])
tablet.sync_with(archive, join=[own_board], relay=False, names=True)
try:
    tablet.sync_with(relay, join=["Today"])
except ApiError as error:
    assert error.code == "invalid_request", error
ids = {board["id"] for board in tablet.send_request("GET", "/v1/boards?replicated_only=true")["boards"]}
check_condition(old_board not in ids, f"the tablet has {ids}, and the renamed board is {old_board}")
