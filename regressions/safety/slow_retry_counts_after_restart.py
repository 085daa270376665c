"""Expected: a retry from a slow clock is void, also if its tablet restarts before the first commit returns (A5, G7).
Otherwise: the retry counts, with its earlier time, and loses to an edit that the request followed.
"""

from support.case import IS_CONTROL
from support.restored_tablet import check_slow_retry

check_slow_retry(lambda tablet: None if IS_CONTROL else (tablet.kill(), tablet.start()))
