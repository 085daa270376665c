"""Expected: a backup that succeeds has each attachment intact, so that it can replace an earlier backup.

The faulty release copied an attachment with a wrong checksum, printed "Wrote and verified", and gave no warning.
The control damages nothing.
"""

from pathlib import Path

from support.attachments import add_attachment, read_attachment
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.damage import flip_byte
from support.fleet import Fleet

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
content = bytes(range(256)) * 400
path = add_attachment(archive, content)
if not IS_CONTROL:
    flip_byte(max(Path(archive.directory, "attachments").iterdir(), key=lambda file: file.stat().st_size), 500)

backup_path = fleet.directory + "/backup"
result = run_cli(archive, "backup", backup_path)
assert result.returncode == 0 or not IS_CONTROL, result.stderr
if result.returncode == 0:
    archive.restore_backup(backup_path)
    is_intact = read_attachment(archive, path) == content
    check_condition(is_intact, f"the restored archive lacks the attachment after {result.stdout!r}")
