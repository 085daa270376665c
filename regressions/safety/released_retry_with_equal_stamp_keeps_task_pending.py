"""Expected: after complete meetings with the archive, every holder of a board shows the same items (B5, R28, P6, I14).
Open: under release 0.6.0, a retry and a mate's edit of one task got one stamp, and their values name no transaction.
After the upgrade the mate moves the task away and back, and it stays pending on a holder that lacked the retry.
"""

from support.equal_stamp_retry import check_equal_stamp_retry

check_equal_stamp_retry(is_released=True)
