"""Expected: a restored archive refills through a relay that stays connected to it (G12, B2).
0.4.0: the relay announces no new entries that count as archived. In the control, the author meets the relay
before its live session begins.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_create
from support.testbed import wait_until

fleet = Fleet()
archive, author, relay = fleet.add_node("archive", is_archive=True), fleet.add_node("author"), fleet.add_node("relay")
board = author.create_board()
complete_meeting(author, archive)
complete_meeting(relay, archive, join=[board], metered=True)
backup = archive.create_backup()
author.commit_operations(build_create(board, "order"))
complete_meeting(author, archive)
complete_meeting(relay, archive, metered=True)
archive.restore_backup(backup)

if IS_CONTROL:
    complete_meeting(author, relay)
relay.sync_with(archive, live=True, metered=True)
time.sleep(6)
assert IS_CONTROL or archive.get_status()["missing_count"] == 1
complete_meeting(author, relay)
duration_s = wait_until(lambda: "order" in archive.read_items(board), 120)
assert len(relay.get_status()["sessions"]) == 1
author.kill()
complete_meeting(relay, archive, metered=True)
assert "order" in archive.read_items(board), "the relay does not hold the whole entry"
check_condition(duration_s is not None, "the relay holds the lost entry, and its live session does not upload it")
