"""Expected: an attachment that is saved, or reported as archived, survives a disk fault and a power loss."""

import contextlib
import errno
import http.client
import random

from support.attachments import add_attachment, get_attachment_state, read_attachment
from support.case import check_condition
from support.disk import KILL, SYNC, WRITE, Disk
from support.fleet import ApiError, Fleet
from support.meetings import complete_meeting

fleet, generator = Fleet(), random.Random(1)
archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
disks = {}
for node in (archive, author):
    node.kill()
    disks[node] = Disk(node, records_syncs=True)
    disks[node].start_node()


def run_with_fault(node, fault, action):
    """Returns the result of `action`, or None if it fails. The node then loses power and restarts."""
    result = None
    disks[node].set_fault(*fault)
    with contextlib.suppress(ApiError, OSError, http.client.HTTPException):
        result = action()
    fault_counts.append(disks[node].clear_fault())
    disks[node].simulate_power_loss()
    assert disks[node].start_node()
    return result


fault_counts = []
for call_mask, skip_counts in [(WRITE, (0, 2, 5, 9)), (SYNC, (0, 1, 2))]:
    for fault in [(call_mask, error, count) for error in (KILL, errno.EIO, errno.ENOSPC) for count in skip_counts]:
        content = generator.randbytes(300_000)
        path = run_with_fault(author, fault, lambda content=content: add_attachment(author, content))
        path = path or add_attachment(author, content)
        check_condition(read_attachment(author, path) == content, f"the author has lost it after {fault}")
        run_with_fault(archive, fault, lambda: author.sync_with(archive))
        if get_attachment_state(author, path) != "archived":
            complete_meeting(author, archive)
        check_condition(read_attachment(archive, path) == content, f"the archive lacks it after {fault}")
assert sum(map(bool, fault_counts)) > len(fault_counts) / 2, fault_counts
