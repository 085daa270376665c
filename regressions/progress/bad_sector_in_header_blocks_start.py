"""Expected: a lasting bad sector in one file of the store is damage, from which a node recovers without an operator
(S10, S11, S13, B6). An earlier fix: a bad sector in the header of `store.db` fails every start.
"""

from support.bad_sectors import read_count_with_bad_sector
from support.case import IS_CONTROL, check_condition

count = read_count_with_bad_sector("store.db", 0.5 if IS_CONTROL else 0)
check_condition(count == 30, f"expected the count 30, got {count}")
