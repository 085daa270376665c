"""Expected: relays deliver every transaction that has a chain of meetings (B2).
Without the fix: in this simulation a courier evicts the four entries that follow the snapshots which it carries.
"""

from support.campaigns import check_relays_only_seed

check_relays_only_seed(900_204)
