"""Expected: a retry from a slow clock is void, also if its directory has returned as a file system snapshot after a
restored backup has made the first commit (A5, P1, P3). Release 0.6.0 passes.
Without the fix: the backup's notice does not say when it has replaced that lineage, so after a further reboot the
clocks decide. The control omits that reboot.
"""

from support.case import IS_CONTROL
from support.returned_snapshot import check_slow_retry_of_snapshot

check_slow_retry_of_snapshot(reboots_before_backup=False, reboots_after_retry=not IS_CONTROL)
