"""Expected: on a tablet that was never restored, a returning file system snapshot's first commit counts (A5, G7), also
after a reboot. Here the tablet was upgraded from 0.6.0. In the control it was enrolled by the binary under test.
"""

import os
from pathlib import Path

import support.returned_directory
from support.case import IS_CONTROL
from support.restored_tablet import RestoredTablet
from support.upgrades import upgrade_nodes, use_release_0_6
from support.volumes import LIBC, MS_BIND, mount_privately


def create_upgraded_scenario():
    if not IS_CONTROL:
        use_release_0_6()
    scenario = RestoredTablet()
    upgrade_nodes(*scenario.fleet.nodes)
    return scenario


def replace_directory(directory, backup):
    mount_privately(backup, directory, "", MS_BIND, "")


def return_directory(directory):
    assert LIBC.umount(os.fsencode(directory)) == 0
    # An empty file system stands for the reboot. Only this process and its later children see it.
    for path in Path("/dev/shm").glob("ridgesync-starts-*"):
        assert LIBC.mount(b"tmpfs", os.fsencode(path), b"tmpfs", 0, b"") == 0


support.returned_directory.RestoredTablet = create_upgraded_scenario
support.returned_directory.check_returned_directory(replace_directory, return_directory)
