"""Expected: a retry from a slow clock is void, also if its restore looked like a restart, and its tablet reboots before
the first commit returns (A5, G7). The restore keeps the files of the lineage, as a rollback of the file system does.
The control has no reboot.
"""

import os
import shutil
from pathlib import Path

from support.case import IS_CONTROL
from support.fleet import Node
from support.restored_tablet import check_slow_retry
from support.volumes import mount_privately


def roll_back_files(tablet, backup):
    tablet.kill()
    shutil.rmtree(Path(tablet.directory, "store"))
    shutil.copytree(backup, tablet.directory, ignore=shutil.ignore_patterns("lineage*"), dirs_exist_ok=True)
    return tablet.start()


def reboot_tablet(tablet):
    tablet.kill()
    # An empty file system stands for the reboot. Only this process and its later children see it.
    if not IS_CONTROL:
        mount_privately("tmpfs", "/dev/shm", "tmpfs", 0, "")
    assert IS_CONTROL or not os.listdir("/dev/shm")
    tablet.start()


Node.restore_backup = roll_back_files
check_slow_retry(reboot_tablet)
