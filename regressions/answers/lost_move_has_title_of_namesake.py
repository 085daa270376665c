"""Expected: a lost move has the title of the task that was moved (I15, I26).
The binary: it has the title of another task with the same id, which the console shows as the conflict's heading.
"""

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_delete, build_move

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, destination = archive.create_board("source"), archive.create_board("destination")
archive.commit_operations(build_create(source, "1", {"title": "Cut line"}))
tablet = add_holder(fleet, "tablet", archive, source, destination)
tablet.commit_operations(build_move(source, "1", destination))
archive.send_request("PUT", "/v1/clock", {"offset_s": 5})
archive.commit_operations(build_delete(source, "1"))
sync_through(archive, tablet)
for board in (source, destination):
    archive.commit_operations(build_create(board, "2" if IS_CONTROL else "1", {"title": "Fill tank"}))

(conflict,) = send_query(archive, "/v1/conflicts", include_causes="true")["conflicts"]
check_condition(conflict["title"] == "Cut line", f"the lost move of 'Cut line' has the title {conflict['title']!r}")
