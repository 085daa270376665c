"""Expected: a meeting of a tablet whose disk is full ends, at the latest once the disk has space again (A18, S17, S19).
Without the fix: if the tablet has created a board since its last meeting, it never answers the request for that board's
name, so `POST /v1/sync` never responds.
"""

import contextlib
import threading

from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_large_task
from support.volumes import Volume

# On a local link, a session that only serves ends after 5 s without a request.
MAX_WAIT_S = 15

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=32)
tablet, board = volume.node, volume.node.create_board("crew")
mate = add_holder(fleet, "mate", tablet, board)
tablet.create_board("new")
if IS_CONTROL:
    complete_meeting(tablet, mate)
mate.commit_operations(build_create(board, "order"))

# Another program also takes the space of the released reserve.
for byte_count in (4_000, 400, 4):
    volume.fill_space()
    with contextlib.suppress(ApiError):
        for index in range(2_000):
            tablet.commit_operations(build_large_task(board, f"task-{byte_count}-{index}", byte_count))
assert tablet.get_status()["disk"]["is_full"]

meeting = threading.Thread(target=lambda: print("error:", tablet.sync_with(mate).get("error")), daemon=True)
meeting.start()
meeting.join(MAX_WAIT_S)
volume.free_space()
meeting.join(MAX_WAIT_S)
check_condition(
    not meeting.is_alive(),
    f"the meeting is open after {MAX_WAIT_S} s with a full disk and {MAX_WAIT_S} s with free space; "
    f"is_full={tablet.get_status()['disk']['is_full']}, has the mate's edit: {'order' in tablet.read_items(board)}",
)
