"""Expected: a first commit counts, also if its directory is moved back after a backup has repeated it, and a file is
created there before the start (A5, G7). In 0.6.0 that file hides the move. The control creates none.
"""

import os
import shutil
from pathlib import Path

from support.case import IS_CONTROL
from support.returned_directory import check_returned_directory


def replace_directory(directory, backup):
    os.rename(directory, directory + ".later")
    shutil.copytree(backup, directory)


def return_directory(directory):
    shutil.rmtree(directory)
    os.rename(directory + ".later", directory)
    if not IS_CONTROL:
        Path(directory, "notes.txt").touch()


check_returned_directory(replace_directory, return_directory, is_restored_first=True)
