"""Expected: the author of an attachment keeps it until an archive has it, whatever the clocks (AT10, G7).
A faulty build orders additions by wall clocks. So the confirmation of an earlier addition under a fast clock, which
the archive's restore has undone, covers a later one. In the control all clocks are right.
"""

import random

from support.attachments import add_attachment, get_attachment_state, read_attachment
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_through

contents = [random.Random(seed).randbytes(100_000) for seed in range(5)]

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
mate, author = (fleet.add_node(name, "--attachment-budget", "250000") for name in ("mate", "author"))
backup = archive.create_backup()
mate.send_request("PUT", "/v1/clock", {"offset_s": 0 if IS_CONTROL else 86_400})
add_attachment(mate, contents[0])
complete_meeting(mate, archive)
archive.restore_backup(backup)

set_clocks(fleet, 600)
path = add_attachment(author, contents[0])
complete_meeting(author, mate)
sync_through(archive, author, mate)
states = [get_attachment_state(node, path) for node in (author, archive)]
# The clock orders the evictions.
set_clocks(fleet, 2 * 86_400)
for node, content in zip((author, author, mate, mate), contents[1:], strict=True):
    add_attachment(node, content)
    complete_meeting(node, archive)
read_attachment(archive, path)
sync_through(archive, author, mate)
check_condition(
    read_attachment(archive, path) == contents[0],
    f"after three meetings the states on the author and the archive were {states}; after two more attachments each, "
    f"those on the author and its mate are {[get_attachment_state(node, path) for node in (author, mate)]}",
)
