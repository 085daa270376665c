"""Expected: on a link that is declared metered, a crew of five downloads no more at a round trip of 40 ms than at 110
ms.
0.3.0: under 100 ms every link counts as Wi-Fi, also with --metered-peer, and the crew downloads 6 times as much.

A mate that is silent for 500 ms makes a second tablet lead, by design. So the nodes' clocks and the link run TIME_SCALE
times slower than real time, and only a stall of the machine of 5 s has that effect.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support import faults
from support.case import check_condition
from support.testbed import TABLET_NAMES, Link, Testbed, wait_until

TIMEOUT_S = 600
TIME_SCALE = 10
ENVIRONMENT = {
    "LD_PRELOAD": faults.build_library(Path(faults.__file__).with_name("time_scale.c")),
    "TIME_SCALE": str(TIME_SCALE),
}


def disable_relaying(tablet):
    """Makes the reconnect to the one live peer request the same data as a sync with `relay` off."""
    (peer,) = tablet.call_api("GET", "/v1/peers")["peers"]
    tablet.call_api("PATCH", "/v1/peers", {"add": [peer | {"relay": False}]})


def count_current_sessions(tablet):
    return sum(session["is_current"] for session in tablet.list_sessions())


def catch_up_once(tablet, proxy):
    """Opens the link for one connection: that of an immediate sync, or else that of the node's own reconnect."""
    proxy.max_connection_count = 1
    status, report = tablet.send_request("POST", "/v1/sync", {"address": proxy.address, "relay": False})
    if status != 200 or not report["complete"]:
        assert wait_until(lambda: count_current_sessions(tablet) == 5, 60) is not None, report


def measure_link_bytes(round_trip_s):
    with Testbed() as testbed:
        archive, link = testbed.start_prepared("archive", environment=ENVIRONMENT), Link(2_500_000 // TIME_SCALE)
        # The satellite link is down until the crew's Wi-Fi sessions exist.
        proxies = [
            testbed.start_proxy(archive, round_trip_s=round_trip_s * TIME_SCALE, link=link, max_connection_count=0)
            for _ in range(5)
        ]
        tablets = [
            testbed.start_prepared(name, "--metered-peer", proxy.address, environment=ENVIRONMENT)
            for name, proxy in zip(TABLET_NAMES, proxies, strict=False)
        ]
        for index, tablet in enumerate(tablets):
            disable_relaying(tablet)
            for mate in tablets[:index]:
                tablet.sync_with(mate.address, live=True)
        time.sleep(TIME_SCALE)
        with ThreadPoolExecutor(len(tablets)) as pool:
            list(pool.map(catch_up_once, tablets, proxies))
        return link.byte_count


actual, expected = measure_link_bytes(0.04), measure_link_bytes(0.11)
print(f"link bytes: {actual} at 40 ms, {expected} at 110 ms")
check_condition(actual <= 1.5 * expected, f"link bytes are {actual} at 40 ms, and {expected} at 110 ms")
