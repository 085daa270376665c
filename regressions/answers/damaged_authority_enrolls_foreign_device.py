"""Expected: `enroll` with a damaged `authority.pem` fails, or gives a device that syncs with its fleet (O1, B2).
0.5.0: any 32 bytes count as the key. The device is enrolled in another fleet, and its saved edits can never leave it.
"""

import subprocess
from pathlib import Path

from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet

SEED_OFFSET = 70

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
path = Path(fleet.directory, "fleet", "authority.pem")
text = path.read_text()
if not IS_CONTROL:
    path.write_text(text[:SEED_OFFSET] + ("B" if text[SEED_OFFSET] == "C" else "C") + text[SEED_OFFSET + 1 :])
sync_error = None
try:
    fleet.add_node("tablet").sync_with(archive)
except subprocess.CalledProcessError as error:
    print("enroll refused:", error.stderr)
except ApiError as error:
    sync_error = error
check_condition(sync_error is None, f"enroll succeeded, and the first meeting fails with {sync_error}")
