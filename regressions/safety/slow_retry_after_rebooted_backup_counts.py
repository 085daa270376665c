"""Expected: a retry from a slow clock is void, also if its directory has returned as a file system snapshot after a
restored backup has made the first commit (A5, P1, P3). Release 0.6.0 passes.
Open: the backup has first started after a reboot, so it looks like a spare on other hardware, and the clocks decide.
The control omits that reboot.
"""

from support.case import IS_CONTROL
from support.returned_snapshot import check_slow_retry_of_snapshot

check_slow_retry_of_snapshot(reboots_before_backup=not IS_CONTROL, reboots_after_retry=True)
