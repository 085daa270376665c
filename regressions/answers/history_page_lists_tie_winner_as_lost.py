"""Expected: each page of an item's history names the same lost values as the whole history (O19, O20, I6). Before the
fix: of two concurrent edits with one stamp, the one that a move carried wins. A page without that move says that the
winner lost, so each of the two edits has lost to the other.
"""

import time

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move, build_set

for _ in range(20):
    fleet = Fleet()
    # Both edits follow a create from a fast clock, which gives them one stamp if they are made in one second.
    archive = fleet.add_node("archive", "--clock-offset-s", "600", is_archive=True)
    north, south = archive.create_board("North"), archive.create_board("South")
    archive.commit_operations(build_create(north, "task", {"crew": "none"}))
    mover, editor = (add_holder(fleet, name, archive, north, south) for name in ("mover", "editor"))
    start_s = int(time.time())
    mover.commit_operations(build_set(north, "task", crew="C" if IS_CONTROL else "A"))
    editor.commit_operations(build_set(north, "task", crew="B"))
    if int(time.time()) == start_s:
        break
    fleet.close()
else:
    raise AssertionError("no attempt has made both edits in one second")
mover.commit_operations(build_move(north, "task", south))
sync_through(archive, mover, editor)
assert archive.read_items(south)["task"]["fields"]["crew"] != "B"
archive.commit_operations(build_set(south, "task", crew="D"))
archive.commit_operations(build_move(south, "task", north))

path = f"/v1/boards/{north}/item/history"
page = send_query(archive, path, id="task", limit=1, exact="true")
paged_changes = page["changes"]
while page["previous"]:
    page = send_query(archive, path, id="task", limit=1, exact="true", before=page["previous"])
    paged_changes = page["changes"] + paged_changes
lost_values = [
    [lost["op"]["fields"]["crew"] for change in changes for lost in change["lost"]]
    for changes in (send_query(archive, path, id="task")["changes"], paged_changes)
]
fleet.close()
check_condition(lost_values == [["B"], ["B"]], f"the whole history and its pages list as lost {lost_values}")
