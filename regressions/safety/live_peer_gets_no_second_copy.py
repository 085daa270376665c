"""Expected: once the holder of an archive's own transaction is revoked, a relaying peer takes a copy, so
the later loss of the archive's disk loses nothing (G10, G11, G12).
0.4.0: no peer does. The tablet's live session begins before the revocation, and in the control after it.
"""

import os
import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_through
from support.operations import build_create
from support.testbed import wait_until

fleet = Fleet()
archive, holder, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("holder"), fleet.add_node("tablet")
empty_backup = archive.create_backup()
board, crew_board = archive.create_board(), tablet.create_board("crew")
transaction = archive.commit_operations(build_create(board, "order", {"text": os.urandom(8192).hex()}))
complete_meeting(holder, archive)
assert archive.get_transaction_state(transaction) == "archived"
holder.kill()

if not IS_CONTROL:
    complete_meeting(tablet, archive, live=True)
fleet.run_command("revoke", "holder", "--yes", "--data-dir", archive.directory)
if IS_CONTROL:
    complete_meeting(tablet, archive, live=True)
for day in range(1, 21):
    for node in (archive, tablet):
        node.send_request("PUT", "/v1/clock", {"offset_s": day * 86400})
    edit = tablet.commit_operations(build_create(crew_board, f"day {day}"))
    if day % 10 == 0:
        assert wait_until(lambda edit=edit: tablet.get_transaction_state(edit) == "archived", 120) is not None
    time.sleep(0.5)
assert len(tablet.get_status()["sessions"]) == 1 and archive.get_transaction_state(transaction) == "archived"

tablet.send_request("POST", "/v1/compact")
archive.options = [f"--clock-offset-s={day * 86400}"]
archive.restore_backup(empty_backup)
sync_through(archive, tablet)
items = archive.read_snapshot()["boards"].get(board, {}).get("items", {})
check_condition(
    "order" in items, f"the archived transaction is lost: missing_count is {archive.get_status()['missing_count']}"
)
