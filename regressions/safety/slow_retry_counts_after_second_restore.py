"""Expected: after a retry from a slow clock and a second restore, one commit counts on all devices (A5, G7).
It can be either: the two equal a first commit at the earlier time and a retry at the later one.
"""

from support.restored_tablet import check_slow_retry

check_slow_retry(lambda tablet: tablet.restore_backup(tablet.create_backup("second")), ("assigned", "done"))
