"""Expected: a restored archive gets a requested attachment from a tablet that still has it.
A faulty build lets no relay carry an archive's request, so a holder that meets only a gateway is never asked.
"""

from support.attachments import add_attachment, get_attachment_state, read_attachment
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting

CONTENT = b"photo of the fire line" * 100

fleet = Fleet()
archive, gateway = fleet.add_node("archive", is_archive=True), fleet.add_node("gateway")
board = archive.create_board()
author, reader = (add_holder(fleet, name, archive, board) for name in ("author", "reader"))
backup = archive.create_backup()
path = add_attachment(author, CONTENT)
complete_meeting(author, archive)
assert get_attachment_state(author, path) == "archived"
archive.restore_backup(backup)

assert read_attachment(reader, path) is None
for _ in range(5):
    complete_meeting(reader, archive)
    complete_meeting(gateway, archive)
    complete_meeting(author, archive if IS_CONTROL else gateway)
check_condition(
    read_attachment(reader, path) == CONTENT,
    f"after five round trips the attachment is {get_attachment_state(archive, path)} on the archive, "
    f"{get_attachment_state(reader, path)} on the reader, and {get_attachment_state(author, path)} on its author",
)
