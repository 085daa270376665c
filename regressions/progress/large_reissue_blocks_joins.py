"""Expected: a tablet whose transactions were written off and reissued serves joins (O10, R8, B11).
Without the fix: it encodes the heads of its boards for so long that the joiner's session times out.
"""

from support.case import check_condition
from support.large_reissue import join_after_reissue

TIMEOUT_S = 900

report = join_after_reissue(transaction_count=9_000, board_count=400)
check_condition(report["joining_board_count"] == 0, f"the meeting leaves joins open: {report}")
