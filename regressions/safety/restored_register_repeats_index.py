"""Expected: `enroll` gives a unique index (O1).
0.4.0: a register that is restored from an older copy has no record of the later enrollments.
"""

import json
from pathlib import Path

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet

fleet = Fleet()


def enroll_device(name):
    output = fleet.run_command("enroll", "--data-dir", f"{fleet.directory}/{name}", "--name", name, "--json")
    return json.loads(output)["device"]


register_path = Path(fleet.directory, "fleet", "devices.json")
backup, indexes = register_path.read_bytes(), [enroll_device("first")]
if not IS_CONTROL:
    register_path.write_bytes(backup)
indexes.append(enroll_device("second"))
check_condition(len(set(indexes)) == 2, f"two devices of one fleet have the indexes {indexes}")
