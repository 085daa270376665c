"""Expected: a stale tablet with an open join, behind a gateway and a courier, is current after four round trips (B2,
B11, R17).
0.4.0: it stays stale through 24 complete round trips, until about 36 hours have passed.
The stores are those of a failed run of `.ci/run upgrade` (campaign `gateways`, seed 1), after its four round trips.
"""

import tarfile
import time
from pathlib import Path

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet, Node

FIXTURE_TIME_S = 1800466889
RELAY_BUDGETS = {
    "archive0": "4000",
    "courier": "600000",
    "gateway1": "600000",
    "tablet3": "268435456",
    "tablet4": "268435456",
    "tablet5": "268435456",
}
# The control passes the timer that ends the stall.
ROUND_TRIP_DURATION_S = 86400 if IS_CONTROL else 60

fleet = Fleet()
for name in ["archive0", *(f"tablet{index}" for index in range(6)), "gateway0", "gateway1", "courier"]:
    fleet.run_command(
        "enroll",
        "--data-dir",
        f"{fleet.directory}/{name}",
        "--name",
        name,
        *["--archive"] * (name == "archive0"),
    )
with tarfile.open(Path(__file__).parents[1] / "fixtures/stale_joining_tablet.tar.xz") as stores:
    stores.extractall(fleet.directory)
nodes = {
    name: Node(fleet, name, f"{fleet.directory}/{name}", ["--relay-budget", budget]).start()
    for name, budget in RELAY_BUDGETS.items()
}
upward = [(name, "gateway1") for name in ("tablet3", "tablet4", "tablet5", "courier")]
for count in range(1, 5):
    for node in nodes.values():
        offset_s = FIXTURE_TIME_S + count * ROUND_TRIP_DURATION_S - int(time.time())
        node.send_request("PUT", "/v1/clock", {"offset_s": offset_s})
    for name, peer in upward + [("courier", "archive0")] + upward[::-1]:
        assert nodes[name].sync_with(nodes[peer], metered=peer == "archive0")["complete"]
status = nodes["tablet3"].get_status()
waiting = {key: status[key] for key in ("held_back_count", "joining_board_count", "needs_snapshots")}
check_condition(not any(waiting.values()), f"tablet3 has {waiting} after 4 more round trips")
