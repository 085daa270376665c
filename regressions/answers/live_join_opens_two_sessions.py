"""Expected: a sync with `live` and `join` keeps one session (A18, A19).
Before the fix: if the name has passed to another board, both joining sessions stay live.
"""

import time

from support.api import update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
first, second = archive.create_board("Cache"), archive.create_board("New cache")
complete_meeting(tablet, archive)
if not IS_CONTROL:
    update_board(archive, first, name="Old cache")
    update_board(archive, second, name="Cache")
complete_meeting(tablet, archive, join=["Cache"], live=True)
time.sleep(3)
session_count = len(tablet.send_request("GET", "/v1/sessions")["sessions"])
fleet.close()
check_condition(session_count == 1, f"the tablet has {session_count} sessions, expected 1")
