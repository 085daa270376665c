"""Expected: if the file system returns to a first commit after a backup has repeated it, that commit counts (A5, G7).
The tablet was once restored, and a reboot precedes its start, so only the backup's directory can tell it that this was
no restart. The control has no reboot.
"""

import os
from pathlib import Path

from support.case import IS_CONTROL
from support.returned_directory import check_returned_directory
from support.volumes import LIBC, MS_BIND, mount_privately


def replace_directory(directory, backup):
    mount_privately(backup, directory, "", MS_BIND, "")


def return_directory(directory):
    assert LIBC.umount(os.fsencode(directory)) == 0
    # An empty file system stands for the reboot. Only this process and its later children see it.
    for path in [] if IS_CONTROL else Path("/dev/shm").glob("ridgesync-starts-*"):
        assert LIBC.mount(b"tmpfs", os.fsencode(path), b"tmpfs", 0, b"") == 0


check_returned_directory(replace_directory, return_directory, is_restored_first=True)
