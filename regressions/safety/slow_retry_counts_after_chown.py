"""Expected: a retry from a slow clock ranks last, also after `chown -R` of the stopped tablet's directory (P3, P1).
0.6.0 takes the new change times for a restore, so the retry counts with its earlier time. The control only restarts.
"""

import os
import subprocess
import tempfile

from support.case import IS_CONTROL
from support.restored_tablet import check_slow_retry


def change_owner(tablet):
    tablet.kill()
    if not IS_CONTROL:
        subprocess.run(["chown", "-R", str(os.getuid()), tablet.directory], check=True)
    tablet.start()


birth_time = subprocess.check_output(["stat", "--format=%W", tempfile.gettempdir()], text=True)
# Without birth times, a changed owner cannot be told from a copy.
check_slow_retry(change_owner, ("done",) if int(birth_time) else ("done", "assigned"))
