"""Expected: a tablet gets the later snapshots that its provisional edit needs, although it or its relay restarts.
Without the fix: a restart forgets that the carried snapshot is too old, so the relay never fetches a later one.
"""

import signal

from support.case import IS_CONTROL
from support.operations import build_set
from support.provisional import ProvisionalCamp

for restarts_relay in (False, True):
    camp = ProvisionalCamp()
    camp.stage_snapshots_at_relay()
    (tablet,) = camp.tablets
    tablet.commit_operations(build_set(camp.target, "1", status="done"))
    for _ in range(4):
        camp.meet_relay()
        if not IS_CONTROL:
            node = camp.relay if restarts_relay else tablet
            node.kill(signal.SIGTERM)
            node.start()
        camp.carry_to_archive_and_back()
    camp.meet_relay()
    camp.check_tablets()
