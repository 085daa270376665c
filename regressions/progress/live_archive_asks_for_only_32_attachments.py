"""Expected: an archive asks a tablet for each missing attachment that anybody requests.
A faulty build sends a session 32 open requests. If the tablet lacks those, a live session never gets another.
"""

import hashlib

from support.attachments import add_attachment, get_attachment_state, read_attachment
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.testbed import wait_until

CONTENT = b"photo of the fire line" * 100

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
author = add_holder(fleet, "author", archive, board)
path = add_attachment(author, CONTENT)
complete_meeting(author, archive)
# After a restore, the author would offer it unasked.
archive.send_request("DELETE", path + "?force=true")

# These stand for attachments of tablets that are offline.
for index in range(31 if IS_CONTROL else 32):
    read_attachment(archive, "/v1/blobs/" + hashlib.sha256(bytes([index])).hexdigest())
complete_meeting(author, archive, live=True)
assert read_attachment(archive, path) is None
wait_until(lambda: get_attachment_state(archive, path) == "archived", 30)
assert len(author.send_request("GET", "/v1/sessions")["sessions"]) == 1
check_condition(
    read_attachment(archive, path) == CONTENT,
    "after 30 s the archive has not fetched the attachment from its live peer",
)
