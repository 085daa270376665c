"""Expected: a follower leaves a board removed from the assignment before the crew board's closing (AS4, AS7).
A faulty build leaves the closed board before the follower has read it, if one meeting brings both changes.
"""

from support.api import update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_through

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
names = {archive.create_board(name): name for name in ("Crew 12", "Division A", "Demobilization")}
crew, earlier, later = names
path = f"/v1/boards/{crew}/assignment"
archive.send_request("PATCH", path, {"boards": [earlier]})
tablet.send_request("PATCH", "/v1/assignments", {"follow": [crew]})
sync_through(archive, tablet)

archive.send_request("PATCH", path, {"boards": [later]})
if IS_CONTROL:
    complete_meeting(tablet, archive)
update_board(archive, crew, closed=True)
sync_through(archive, tablet)
active = sorted(names[board] for board in tablet.read_snapshot()["boards"])
check_condition(active == ["Demobilization"], f"the follower stores {active}, expected ['Demobilization']")
