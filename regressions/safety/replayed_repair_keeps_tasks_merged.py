"""Expected: tablets behind relays get both tasks of 0.3.0 with one id after a conflict on them (I15).
Without the fix: each snapshot lacks their latest repair, whose replay merges the tasks and causes the next repair.
"""

from support.case import IS_CONTROL
from support.operations import build_move, build_set
from support.provisional import ProvisionalCamp

camp = ProvisionalCamp(tablet_count=2)
camp.stage_snapshots_at_relay()
mover, editor = camp.tablets
if not IS_CONTROL:
    mover.commit_operations(build_move(camp.target, "1", camp.other))
    editor.commit_operations(build_set(camp.target, "1", status="done"))
camp.run_round_trips(2)
camp.check_tablets()
