"""Expected: the first commit counts if a backup on spare hardware has repeated its request, and the original tablet is
then taken back into use (A5, G7). All clocks are right, and the two never run together. Without the fix: the original's
token is continuous, so it ignores the `ReplacedLineage` notice, and reports its first commit as the retry. In the
control the backup runs on the same hardware.
"""

import os
from pathlib import Path

from support.case import IS_CONTROL
from support.returned_directory import check_returned_directory
from support.volumes import LIBC, MS_BIND, mount_privately


def list_token_directories():
    return [] if IS_CONTROL else [os.fsencode(path) for path in Path("/dev/shm").glob("ridgesync-starts-*")]


def replace_directory(directory, backup):
    mount_privately(backup, directory, "", MS_BIND, "")
    # An empty file system stands for the memory of the spare. Only this process and its later children see it.
    for path in list_token_directories():
        assert LIBC.mount(b"tmpfs", path, b"tmpfs", 0, b"mode=700") == 0


def return_directory(directory):
    for path in [os.fsencode(directory), *list_token_directories()]:
        assert LIBC.umount(path) == 0


check_returned_directory(replace_directory, return_directory)
