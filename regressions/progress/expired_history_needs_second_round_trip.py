"""Expected: a tablet behind relays is current after one round trip of them, also with a retention period of 6 hours
(B2). Open: the relays drop the history on the way, and the scenario ends before the tablet's request for snapshots is
answered.
"""

import subprocess

from support.case import BINARY, IS_CONTROL, check_condition

seed = 502_391 if IS_CONTROL else 502_392
command = [BINARY, "fleet", "campaign", "--relays-only", "--first-seed", str(seed), "--seeds", "1", "--threads", "1"]
result = subprocess.run(command, capture_output=True, text=True, check=False)
check_condition(result.returncode == 0, result.stdout.partition("\n")[0])
