"""Expected: a tablet behind relays gets both tasks of 0.3.0 with one id, also after an edit of one (I15).
Without the fix: its replay on the relay's snapshot merges the tasks again, and the relay fetches no later snapshot.
"""

from support.case import IS_CONTROL
from support.operations import build_set
from support.provisional import ProvisionalCamp

camp = ProvisionalCamp()
camp.stage_snapshots_at_relay()
if not IS_CONTROL:
    camp.tablets[0].commit_operations(build_set(camp.target, "1", status="done"))
camp.meet_relay()
camp.run_round_trips(1)
camp.check_tablets()
