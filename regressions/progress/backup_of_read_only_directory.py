"""Expected: `backup` needs only to read the data directory of a stopped node, as on a disk that is mounted read-only.

The faulty release failed with "unable to open database file", since it had to create files in the source.
The control's mount is writable.
"""

import os
import signal

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.operations import build_supply
from support.volumes import LIBC, MS_BIND, MS_REMOUNT, mount_privately

MS_RDONLY = 1

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_supply(board))
archive.kill(signal.SIGTERM)
mount_privately(archive.directory, archive.directory, "", MS_BIND, "")
if not IS_CONTROL:
    # A remount in a user namespace must repeat the flags of the original mount.
    flags = os.statvfs(archive.directory).f_flag & (os.ST_NOSUID | os.ST_NODEV | os.ST_NOEXEC)
    assert LIBC.mount(None, os.fsencode(archive.directory), None, flags | MS_BIND | MS_REMOUNT | MS_RDONLY, None) == 0

backup_path = fleet.directory + "/backup"
result = run_cli(archive, "backup", backup_path)
check_condition(result.returncode == 0, f"the backup failed: {result.stderr.strip()}")
archive.directory = backup_path
count = read_count(archive.start(), board)
check_condition(count == 40, f"the backup has the count {count}, expected 40")
