"""Expected: a tablet that has met a restored archive evicts no attachment that this archive lacks.

A faulty build exchanges no generations with `skip_attachments`, so the author still reports `archived` and evicts the
last copy. The control's meeting has no `skip_attachments`.
"""

import contextlib
import os

from support.attachments import add_attachment, attach_content, get_attachment_state, read_attachment
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import add_holder, complete_meeting, sync_through

CONTENT = os.urandom(600_000)

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
author = add_holder(fleet, "author", archive, board, options=("--attachment-budget", "1MB"))
backup = archive.create_backup()
path = attach_content(author, board, "task", CONTENT)
complete_meeting(author, archive)
archive.restore_backup(backup)

complete_meeting(author, archive, skip_attachments=not IS_CONTROL)
state = get_attachment_state(author, path)
with contextlib.suppress(ApiError):
    add_attachment(author, os.urandom(len(CONTENT)))
sync_through(archive, author)
check_condition(read_attachment(archive, path) == CONTENT, f"the author reported {state!r}, and the archive lacks it")
