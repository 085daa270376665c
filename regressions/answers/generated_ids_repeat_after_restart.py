"""Expected: two runs of a device whose clocks never show the same second generate different ids (GI3).
A faulty build lets a run's ids borrow later seconds, and the next run generates those again.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet


def generate_ids(node, count):
    return node.send_request("POST", "/v1/item-ids", {"count": count})["ids"]


fleet = Fleet()
tablet = fleet.add_node("tablet")
batch_count, batch_length = (1, 1) if IS_CONTROL else (30, 10_000)
earlier = {item for _ in range(batch_count) for item in generate_ids(tablet, batch_length)}
last_s = tablet.get_status()["now_s"]
tablet.kill()
# The second run starts five seconds after the end of the first, however long the restart takes.
tablet.start().send_request("PUT", "/v1/clock", {"offset_s": last_s + 5 - int(time.time())})
repeated = earlier.intersection(generate_ids(tablet, 100))
check_condition(not repeated, f"{len(repeated)} of 100 ids of the second run are ids of the first")
