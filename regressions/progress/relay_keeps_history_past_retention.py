"""Expected: a tablet behind relays is current after one round trip of them, also with a retention period of 6 hours
(B2). 0.5.0: the relays drop the history by age, and the scenario ends before the tablet's request for snapshots is
answered.
"""

from support.campaigns import check_relays_only_seed

check_relays_only_seed(502_392)
