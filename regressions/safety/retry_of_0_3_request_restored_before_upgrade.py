"""Expected: if a restore has removed the only record of a `request_id` of 0.3.0, its next use is a new write (G7).
No device can tell it from another request with the same operations, which must not be lost.
"""

from support.restored_tablet import check_released_retry

check_released_retry(is_restored=True, is_upgraded_first=False, expected=("started", 34))
