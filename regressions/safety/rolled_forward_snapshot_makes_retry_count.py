"""Expected: if the file system is rolled back, a request is repeated, and it is rolled forward, the first commit counts
(A5, P1). All clocks are right, and a reboot precedes both starts.
Open: each start looks like a restart, so the first commit is taken for the retry. The control restores by copying.
"""

import os
import shutil

from support.case import IS_CONTROL
from support.returned_directory import check_returned_directory
from support.volumes import simulate_reboot


def restore_files(directory, source):
    """A snapshot keeps the inodes and times of the lineage's files, so only the control replaces those."""
    ignored = shutil.ignore_patterns(*([] if IS_CONTROL else ["lineage*"]))
    for name in set(os.listdir(directory)) - ignored(directory, os.listdir(directory)):
        path = os.path.join(directory, name)
        (shutil.rmtree if os.path.isdir(path) else os.remove)(path)
    shutil.copytree(source, directory, ignore=ignored, dirs_exist_ok=True)
    # `copytree` sets an earlier modification time, which would look like a move of `directory`.
    os.utime(directory)
    simulate_reboot()


def roll_back(directory, backup):
    shutil.copytree(directory, f"{directory}.later")
    restore_files(directory, backup)


check_returned_directory(roll_back, lambda directory: restore_files(directory, f"{directory}.later"))
