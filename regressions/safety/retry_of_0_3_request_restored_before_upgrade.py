"""Expected: a request that 0.3.0 committed counts once if a tablet repeats it after a restore and an upgrade (A5, G7).
Open: the restore has destroyed the only copy of its `request_id`, so the retry equals a new request.
"""

from support.case import IS_CONTROL
from support.restored_tablet import check_released_retry

check_released_retry(is_restored=not IS_CONTROL, is_upgraded_first=False)
