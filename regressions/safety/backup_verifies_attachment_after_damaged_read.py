"""Expected: `backup` fails if an attachment is damaged, so that the operator keeps the earlier backups. Release 0.7.0:
once a read has found the damage, the node renames the file to `ID.part`, and `backup` prints "Wrote and verified". The
archive had the only copy, and a node that is restored from this backup lacks it. The control omits the read.
"""

import os
from pathlib import Path

from support.attachments import add_attachment, read_attachment
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

fleet = Fleet()
hq, content = fleet.add_node("hq", is_archive=True), os.urandom(200_000)
path = add_attachment(hq, content)
(file_path,) = (each for each in Path(hq.directory, "attachments").iterdir() if len(each.name) == 32)
with open(file_path, "r+b") as file:
    file.seek(100_000)
    file.write(bytes(512))
if not IS_CONTROL:
    assert read_attachment(hq, path) is None

result = run_cli(hq, "backup", f"{fleet.directory}/backup")
if result.returncode == 0 and not result.stderr:
    hq.restore_backup(f"{fleet.directory}/backup")
    check_condition(
        read_attachment(hq, path) == content, f"backup printed {result.stdout!r}, but its attachment is damaged"
    )
