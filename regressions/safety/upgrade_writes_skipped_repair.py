"""Expected: the first read after an upgrade shows each task once, also if 0.4.0 has skipped a repair (I12, O12).
0.4.0: a restart trusts the stored boards, so the tasks stay on two boards.
"""

from support.case import IS_CONTROL, check_condition
from support.skipped_repair import count_duplicates, sweep_failed_reads
from support.upgrades import upgrade_nodes, use_release_0_4

use_release_0_4()
tablet = next(tablet for _, tablet in sweep_failed_reads() if IS_CONTROL or count_duplicates(tablet))
upgrade_nodes(tablet)
count = count_duplicates(tablet)
check_condition(count == 0, f"after the upgrade {count} tasks are on two boards")
