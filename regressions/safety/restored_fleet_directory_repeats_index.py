"""Expected: `enroll` gives a unique index (O1).
Without the fix: a fleet directory that is restored from an older copy has no record of the later enrollments.
"""

import json
import shutil

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet

fleet = Fleet()


def enroll_device(name):
    output = fleet.run_command("enroll", "--data-dir", f"{fleet.directory}/{name}", "--name", name, "--json")
    return json.loads(output)["device"]


directory = fleet.directory + "/fleet"
backup, indexes = shutil.copytree(directory, directory + ".backup"), [enroll_device("first")]
if not IS_CONTROL:
    shutil.rmtree(directory)
    shutil.copytree(backup, directory)
indexes.append(enroll_device("second"))
check_condition(len(set(indexes)) == 2, f"two devices of one fleet have the indexes {indexes}")
