"""Expected: after a complete meeting with an archive, a tablet lists each board under its present name.
Open: without relaying it gets no rename of a board that it does not store. The control passes `names`.
"""

from support.api import get_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
own, other = (archive.create_board(name) for name in ("Engine 12", "Division A"))
tablet = add_holder(fleet, "tablet", archive, own)
update_board(archive, other, name="Division B")
complete_meeting(tablet, archive, relay=False, names=IS_CONTROL)
name = get_board_info(tablet, other)["name"]
check_condition(name == "Division B", f"the tablet lists the board as {name!r}, expected 'Division B'")
