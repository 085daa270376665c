"""Expected: an offered second copy follows all that a tablet waits for, so also a requested attachment of 20 kB.
In the faulty build attachments follow all streams, and an entry of 900 kB on a board that the tablet does not store
takes 12 whole windows first. The control does not revoke that entry's holder.
"""

import os

from support.attachments import add_attachment, read_attachment
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_in_window, sync_through
from support.operations import build_large_task

WINDOW_COUNT, WINDOW_BYTES = 6, 60_000

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board, other_board = archive.create_board("Division A"), archive.create_board("Division B")
tablet = add_holder(fleet, "tablet", archive, board)
archive.commit_operations(*(build_large_task(other_board, f"task-{index}", 100_000) for index in range(9)))
sync_through(archive, fleet.add_node("holder"))
if not IS_CONTROL:
    fleet.run_command("revoke", "holder", "--data-dir", archive.directory)

path = add_attachment(archive, os.urandom(20_000))
assert read_attachment(tablet, path) is None
received_bytes = sum(sync_in_window(tablet, archive, WINDOW_BYTES)["bytes_received"] for _ in range(WINDOW_COUNT))
check_condition(
    read_attachment(tablet, path) is not None,
    f"the tablet lacks the attachment after {received_bytes} bytes in {WINDOW_COUNT} windows",
)
