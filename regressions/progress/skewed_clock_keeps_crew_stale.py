"""Expected: a stale crew becomes current through small relays, whatever its clocks read (B2, G7).
0.6.0: with clocks that are 5 days ahead, it stays stale.
"""

import time

from support import stale_crews
from support.case import IS_CONTROL
from support.clocks import DAY_S


def set_skewed_clocks(fleet, offset_s):
    for node in fleet.nodes:
        skew_s = 5 * DAY_S if node.name.startswith("t") and not IS_CONTROL else 0
        node.send_request("PUT", "/v1/clock", {"offset_s": offset_s + skew_s})
    time.sleep(0.3)


stale_crews.set_persistent_clocks, stale_crews.ROUND_TRIP_COUNT = set_skewed_clocks, 20
stale_crews.check_stale_crew(
    task_counts={"A": 31, "B": 14, "C": 17, "Z": 30},
    tablet_sets=["ABC", "AB"],
    relay_sets=["Z", "Z", "Z"],
    current_relay_indexes=[0, 2],
    small_relay_indexes=[1, 2],
    local_bytes=60_000,
    joined_names="",
    written_names="",
    compacts_archive=False,
    joins_unknown_board=False,
)
