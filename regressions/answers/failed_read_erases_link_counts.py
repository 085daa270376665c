"""Expected: a failed read changes nothing, so the saved link counts of the day stay (S13, O24).
0.4.0: if the day's file cannot be read once, it counts as empty and is overwritten, which also resets the uplink quota.
"""

import contextlib
import errno
import signal

from support.case import IS_CONTROL, check_condition
from support.disk import READ, Disk
from support.fleet import ApiError, Fleet
from support.operations import build_large_task


def count_sent_bytes(node):
    days = node.send_request("GET", "/v1/links?day_count=2")["days"]
    return sum(link["bytes_sent"] for day in days for link in day["links"])


fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
tablet.commit_operations(build_large_task(tablet.create_board(), "photo", 200_000))
tablet.sync_with(archive, metered=True)
tablet.kill(signal.SIGTERM)
disk = Disk(tablet)
assert disk.start_node()
tablet.send_request("POST", "/v1/compact")  # Returns after the reads of the start.
if not IS_CONTROL:
    disk.set_fault(READ, errno.EIO)
with contextlib.suppress(ApiError):
    count_sent_bytes(tablet)
disk.clear_fault()
tablet.sync_with(archive, metered=True)
tablet.kill(signal.SIGTERM)
tablet.start()
sent_bytes = count_sent_bytes(tablet)
check_condition(sent_bytes >= 150_000, f"after an upload of at least 150000 bytes, the links count {sent_bytes}")
