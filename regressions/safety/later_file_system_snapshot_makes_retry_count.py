"""Expected: a first commit counts, also if the file system returns to it after a backup has repeated it (A5, G7).
Open: the inodes and times are those of a restart, so that commit is void, and the retry overwrites a later edit.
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
