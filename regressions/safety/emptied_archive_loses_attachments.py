"""Expected: an archive whose disk or whose directory of attachments is emptied regains each one in one meeting, also
from a tablet that has only read it, and whether or not a field refers to it.

0.7.0: it regains only those that somebody requests. The control removes nothing.
"""

import shutil
from pathlib import Path

from support.attachments import add_attachment, get_attachment_state, read_attachment
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting

fleet = Fleet()
archive, reader = fleet.add_node("archive", is_archive=True), fleet.add_node("reader")
empty_backup = archive.create_backup()
paths = [add_attachment(archive, bytes([index]) * 100) for index in range(70)]
for path in paths:
    read_attachment(reader, path)
complete_meeting(reader, archive)


def remove_files(count):
    archive.kill()
    for path in sorted(path for path in Path(archive.directory, "attachments").iterdir() if len(path.name) == 32)[
        :count
    ]:
        path.unlink()
    archive.start()


def remove_directory():
    archive.kill()
    shutil.rmtree(archive.directory + "/attachments")
    archive.start()


for name, cause_loss in {
    "a restore": lambda: archive.restore_backup(empty_backup),
    "the removal of the directory": remove_directory,
    "its second removal": remove_directory,
    "the removal of three files": lambda: remove_files(3),
}.items():
    if not IS_CONTROL:
        cause_loss()
    complete_meeting(reader, archive)
    states = {get_attachment_state(node, path) for node in (archive, reader) for path in paths}
    check_condition(states == {"archived"}, f"after {name} and a meeting, the states are {states}")
