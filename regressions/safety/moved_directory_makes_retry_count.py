"""Expected: a first commit counts, also if its directory is moved back after a backup has repeated it (A5, G7).
Otherwise: the tablet takes that for a restart, so its own commit is void, and the retry overwrites a later edit.
"""

import os
import shutil

from support.case import IS_CONTROL
from support.returned_directory import check_returned_directory


def replace_directory(directory, backup):
    os.rename(directory, directory + ".later")
    shutil.copytree(backup, directory)


def return_directory(directory):
    shutil.rmtree(directory)
    (shutil.copytree if IS_CONTROL else os.rename)(directory + ".later", directory)


check_returned_directory(replace_directory, return_directory)
