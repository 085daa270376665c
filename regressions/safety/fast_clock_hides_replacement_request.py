"""Expected: a relay follows a tablet's request for replacement snapshots, also after one with a higher version (I15).
Without the fix: only a join overrides such a version, and the tablet shows two tasks of 0.3.0 with one id as one.
"""

from support.case import IS_CONTROL
from support.clocks import DAY_S
from support.provisional import ProvisionalCamp

camp = ProvisionalCamp()
(tablet,) = camp.tablets
backup = tablet.create_backup()
if not IS_CONTROL:
    tablet.send_request("PUT", "/v1/clock", {"offset_s": DAY_S})
    tablet.change_replica_set(join=[camp.spare])
    camp.meet_relay()
    tablet.restore_backup(backup)
camp.run_round_trips(3)
camp.check_tablets()
