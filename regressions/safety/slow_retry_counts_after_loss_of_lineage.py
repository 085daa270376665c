"""Expected: a retry ranks last although one file that tells a restart from a restore is lost, or a running node
rebuilds its store (P3, P1, S24). 0.6.0 has one copy of that proof, so the retry counts with its earlier time.
In the control the tablet is only restarted.
"""

import signal
from pathlib import Path

from support.case import IS_CONTROL
from support.damage import get_database_path
from support.restored_tablet import check_slow_retry


def lose_files_in_turn(tablet):
    for name in ("lineage", "lineage.marker"):
        tablet.kill()
        if not IS_CONTROL:
            Path(tablet.directory, name).unlink()
        tablet.start()
    if not IS_CONTROL:
        get_database_path(tablet).unlink()
        # A node that stops notices the removal, and rebuilds its store from memory.
        tablet.kill(signal.SIGTERM)
        tablet.start()


check_slow_retry(lose_files_in_turn)
