"""Expected: if the file system returns to a first commit after a backup has repeated it, that commit counts (A5, G7).
In 0.6.0 the inodes and times equal those of a restart after a retry from a slow clock, so the retry counts.
"""

import os
import shutil

from support.case import IS_CONTROL
from support.returned_directory import check_returned_directory
from support.volumes import LIBC, MS_BIND, mount_privately


def replace_directory(directory, backup):
    mount_privately(backup, directory, "", MS_BIND, "")


def return_directory(directory):
    assert LIBC.umount(os.fsencode(directory)) == 0
    if IS_CONTROL:
        os.rename(directory, directory + ".later")
        shutil.copytree(directory + ".later", directory)


check_returned_directory(replace_directory, return_directory)
