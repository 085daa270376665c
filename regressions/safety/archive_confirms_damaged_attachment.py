"""Expected: an author keeps an added attachment until an archive has it intact.
A faulty archive confirms an offer from its index, although its own file is damaged. The author drops the only copy.
"""

import random
from pathlib import Path

from support.attachments import add_attachment, get_attachment_state, read_attachment
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_through

CONTENT = random.Random(1).randbytes(100_000)

fleet = Fleet()
archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
path = add_attachment(archive, CONTENT)
archive.kill()
(file_path,) = Path(archive.directory, "attachments").iterdir()
if not IS_CONTROL:
    file_path.write_bytes(file_path.read_bytes()[:50_000])
archive.start()

assert add_attachment(author, CONTENT) == path
complete_meeting(author, archive)
assert get_attachment_state(author, path) == "archived"
author.send_request("DELETE", path)
read_attachment(author, path)
sync_through(archive, author)
check_condition(
    read_attachment(author, path) == CONTENT,
    f"the attachment was archived, and is now {get_attachment_state(archive, path)} on the archive",
)
