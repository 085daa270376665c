"""Expected: relays deliver every transaction that has a chain of meetings (B2).
0.4.0: in this simulation a tablet lacks transactions at the end.
"""

from support.campaigns import check_relays_only_seed

check_relays_only_seed(700_112)
