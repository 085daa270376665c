"""Expected: relays deliver every transaction that has a chain of meetings (B2).
0.4.0: the checker expects transactions at a wiped archive, although no meeting can bring the set-up that they follow.
"""

from support.campaigns import check_relays_only_seed

check_relays_only_seed(700_695)
