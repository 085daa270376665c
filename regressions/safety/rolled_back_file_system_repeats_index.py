"""Expected: `enroll` gives a unique index (O1).
Once: a rollback of the file system keeps the inodes and times by which `enroll` recognizes a restored fleet directory.
"""

import json
import os

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.volumes import LIBC, mount_privately

fleet = Fleet()


def enroll_device(name):
    output = fleet.run_command("enroll", "--data-dir", f"{fleet.directory}/{name}", "--name", name, "--json")
    return json.loads(output)["device"]


# The writes go to the upper directory of an overlay, so that unmounting it rolls them back.
directory, upper_directory, work_directory = (f"{fleet.directory}/{name}" for name in ("fleet", "upper", "work"))
indexes = [enroll_device("first")]
for path in (upper_directory, work_directory):
    os.mkdir(path)
options = f"lowerdir={directory},upperdir={upper_directory},workdir={work_directory}"
if not IS_CONTROL:
    mount_privately("overlay", directory, "overlay", 0, options)
indexes.append(enroll_device("second"))
assert IS_CONTROL or LIBC.umount(os.fsencode(directory)) == 0
indexes.append(enroll_device("third"))
check_condition(len(set(indexes)) == 3, f"three devices of one fleet have the indexes {indexes}")
