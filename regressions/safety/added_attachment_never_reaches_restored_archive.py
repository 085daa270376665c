"""Expected: every added attachment travels, and its author keeps it until an archive has it.
A faulty build keeps the flag `archived` of a copy that the archive has lost. A file that is then added again is never
offered, and its only copy is evicted.
"""

import random

from support.attachments import add_attachment, get_attachment_state, read_attachment
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_through
from support.operations import build_create

contents = [random.Random(seed).randbytes(100_000) for seed in range(3)]

fleet = Fleet()
archive, author = (
    fleet.add_node("archive", is_archive=True),
    fleet.add_node("author", "--attachment-budget", "250000"),
)
board = author.create_board()
complete_meeting(author, archive)
backup = archive.create_backup()
if not IS_CONTROL:
    add_attachment(author, contents[0])
complete_meeting(author, archive)
archive.restore_backup(backup)
sync_through(archive, author)

path = add_attachment(author, contents[0])
reference = {"blob": path.rsplit("/", 1)[1], "size": len(contents[0])}
author.commit_operations(build_create(board, "line", {"map": reference}))
sync_through(archive, author)
states = [get_attachment_state(node, path) for node in (author, archive)]
# The clock orders the evictions.
author.send_request("PUT", "/v1/clock", {"offset_s": 60})
for content in contents[1:]:
    add_attachment(author, content)
    complete_meeting(author, archive)
read_attachment(archive, path)
sync_through(archive, author)
check_condition(
    read_attachment(archive, path) == contents[0],
    f"after three meetings the states on the author and the archive were {states}; "
    f"after two more attachments the author's is {get_attachment_state(author, path)}",
)
