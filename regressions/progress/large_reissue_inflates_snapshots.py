"""Expected: the snapshots of 40 boards with one supply each take less than a second of a satellite link (B9).
0.5.0: each of the author's 1,000 reissues is a head of each of its boards.
"""

from support.case import check_condition
from support.large_reissue import join_after_reissue

MAX_BYTES = 20_000

report = join_after_reissue(transaction_count=1_000, board_count=40)
assert report["joining_board_count"] == 0, report
check_condition(report["bytes_received"] <= MAX_BYTES, f"the join takes {report['bytes_received']} bytes")
