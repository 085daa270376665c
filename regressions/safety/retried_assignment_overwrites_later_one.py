"""Expected: an `assignment set` repeated on a restored disk counts once, and overwrites no later change (P1, AS1).
A faulty build writes the differences from the restored assignment, so the two commits differ and both count.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting, sync_through

fleet = Fleet()
archive, dispatcher, tablet = (
    fleet.add_node("archive", is_archive=True),
    fleet.add_node("dispatcher"),
    fleet.add_node("tablet"),
)
names = {archive.create_board(name): name for name in ("Crew 12", "Division A", "Division B", "Division C")}
crew, first, second, third = names
path = f"/v1/boards/{crew}/assignment"
complete_join(dispatcher, archive, crew)
tablet.send_request("PATCH", "/v1/assignments", {"follow": [crew]})

backup = dispatcher.create_backup()
dispatcher.send_request("PATCH", path, {"boards": [first], "request_id": "morning"})
complete_meeting(dispatcher, archive)
if IS_CONTROL:
    backup = dispatcher.create_backup()
request = {"boards": [second], "request_id": "noon"}
dispatcher.send_request("PATCH", path, request)
complete_meeting(dispatcher, archive)
archive.send_request("PATCH", path, {"boards": [third]})

dispatcher.restore_backup(backup)
dispatcher.send_request("PUT", "/v1/clock", {"offset_s": 60})
dispatcher.send_request("PATCH", path, request)
sync_through(archive, dispatcher, tablet)

assigned = sorted(names[board] for board in archive.send_request("GET", "/v1/assignments")["assignments"][0]["boards"])
active = sorted(names[board] for board in tablet.read_snapshot()["boards"])
check_condition(
    (assigned, active) == (["Division C"], ["Crew 12", "Division C"]),
    f"the assignment is {assigned}, expected only Division C; the follower stores {active}",
)
