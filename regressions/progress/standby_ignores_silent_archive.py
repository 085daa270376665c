"""Expected: a tablet with live uplinks to two archives uses the second once the first is silent (R20).
0.4.0: the second uplink stays on standby unless a request is open on the first. An edit on the working archive reaches
the tablet only with that archive's periodic inventory, after minutes.
"""

import signal
import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.testbed import wait_until

MAX_WAIT_S = 60

fleet = Fleet()
first = fleet.add_node("first", is_archive=True)
second = fleet.add_node("second", "--peer", f"127.0.0.1:{first.listen_port}", is_archive=True)
tablet = fleet.add_node("tablet")
board = first.create_board()
assert tablet.sync_with(first, join=[board])["complete"] and second.sync_with(first)["complete"]
for archive in (first, second):
    tablet.send_request(
        "PATCH", "/v1/peers", {"add": [{"address": f"127.0.0.1:{archive.listen_port}", "metered": True}]}
    )
    time.sleep(2)
# Pending inventories are sent within 30 s.
time.sleep(35)

first.process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
second.commit_operations({"op": "create", "board": board, "item": "order"})
delay_s = wait_until(lambda: "order" in tablet.read_items(board), MAX_WAIT_S, interval_s=0.2)
print("delay_s:", delay_s)
check_condition(
    delay_s is not None,
    f"{MAX_WAIT_S} s after its first archive went silent, the tablet lacks an edit of the second",
)
