"""Expected: a lasting bad sector in one file of the store is damage, from which a node recovers without an operator
(S10, S11, S13, B6).
0.4.0: only `store.db` is scanned. A bad sector in `store.db-wal` or `commit-count` fails every start.
"""

from support.bad_sectors import read_count_with_bad_sector
from support.case import IS_CONTROL, check_condition

names = ["store.db"] if IS_CONTROL else ["store.db-wal", "commit-count"]
results = {name: read_count_with_bad_sector(name, 0.5) for name in names}
check_condition(set(results.values()) == {30}, f"expected the count 30; by damaged file: {results}")
