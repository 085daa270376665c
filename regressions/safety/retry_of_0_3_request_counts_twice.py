"""Expected: a request that 0.3.0 committed counts once if a tablet repeats it after an upgrade and a restore (A5, G7).
0.5.0: the transaction has no request hash, so no device finds the retry to be a copy, and the draw counts twice.
"""

from support.case import IS_CONTROL
from support.restored_tablet import check_released_retry

check_released_retry(is_restored=not IS_CONTROL, is_upgraded_first=True)
