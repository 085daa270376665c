"""Expected: one failed read changes nothing, and a device never shows one task on two of its boards (S13, I12, I13).
0.4.0: if the read fails while the repair is stored, the roll-back leaves the task index at the unrepaired boards. The
same step is then applied again and published without a repair. Later meetings with the courier and a restart do not
correct it.
"""

from support.case import check_condition
from support.skipped_repair import count_duplicates, sweep_failed_reads

duplicate_counts = {index: count for index, tablet in sweep_failed_reads() if (count := count_duplicates(tablet))}
check_condition(not duplicate_counts, f"tasks shown on two boards, by the index of the failed read: {duplicate_counts}")
