"""Expected: a retry from a slow clock is void, also if its tablet is restored again before the next meeting (A5, G7).
Open: the two commits equal a first commit at the earlier time and a retry at the later one, so the retry counts.
"""

from support.case import IS_CONTROL
from support.restored_tablet import check_slow_retry

check_slow_retry(lambda tablet: None if IS_CONTROL else tablet.restore_backup(tablet.create_backup("second")))
