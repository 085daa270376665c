"""Expected: a sync that joins a name does not join a board that the peer knows under a later name (A19).
0.4.0: if the tablet knows both boards by their earlier names, and the peer stores neither, it joins the wrong one.
"""

from support.api import update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet

fleet = Fleet()
archive, relay, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("relay"), fleet.add_node("tablet")
own_board, old_board, new_board = (archive.create_board(name) for name in ("Crew 7", "Today", "Tomorrow"))
tablet.sync_with(archive, join=[own_board], relay=False, names=not IS_CONTROL)
update_board(archive, old_board, name="Yesterday")
update_board(archive, new_board, name="Today")
fleet.add_node("witness").sync_with(archive, join=[old_board, new_board])
relay.sync_with(archive, join=[own_board], relay=False, names=True)
try:
    tablet.sync_with(relay, join=["Today"])
except ApiError as error:
    assert error.code == "invalid_request", error
ids = {board["id"] for board in tablet.send_request("GET", "/v1/boards?replicated_only=true")["boards"]}
check_condition(old_board not in ids, f"the tablet has {ids}, and the renamed board is {old_board}")
