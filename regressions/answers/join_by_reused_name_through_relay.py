"""Expected: a sync that joins a name gets the board that has this name at the peer, also if that peer does not
store it (A19).
0.4.0: the tablet joins the board that had the name earlier.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet

fleet = Fleet()
archive, relay, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("relay"), fleet.add_node("tablet")
own_board, old_board = archive.create_board("Crew 7"), archive.create_board("Day shift")
tablet.sync_with(archive, join=[own_board], relay=False, names=not IS_CONTROL)
archive.send_request("PATCH", f"/v1/boards/{old_board}", {"name": "Yesterday"})
new_board = archive.create_board("Day shift")
fleet.add_node("witness").sync_with(archive, join=[old_board])
relay.sync_with(archive, join=[own_board], relay=False, names=True)
tablet.sync_with(relay, join=["Day shift"])
ids = {board["id"] for board in tablet.send_request("GET", "/v1/boards?replicated_only=true")["boards"]}
check_condition(ids == {own_board, new_board}, f"the tablet has {ids}, and the renamed board is {old_board}")
