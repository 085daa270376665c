"""Expected: a follower stops waiting once its leader's uplink has been silent for 15 s (R21).
0.4.0: a leader whose uplink stalls during an upload is not polled while its output queue is full, so it keeps its
claim. The follower, whose own link works, waits until the leader's session times out after about 110 s.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_random_text
from support.proxies import StallingProxy

MAX_WAIT_S = 60

fleet = Fleet()
archive = fleet.add_node("hq", is_archive=True)
leader, follower = fleet.add_node("leader"), fleet.add_node("follower")
board = archive.create_board()
for tablet in (leader, follower):
    assert tablet.sync_with(archive, join=[board])["complete"]
archive.commit_operations({"op": "create", "board": board, "item": "order"})
# The control stalls the leader's link during a download instead of an upload.
author = archive if IS_CONTROL else leader
author.commit_operations(
    {"op": "create", "board": board, "item": "photo", "fields": {"image": build_random_text(250_000, 1)}}
)
assert follower.sync_with(leader, live=True)["complete"]

proxy = StallingProxy(archive)
proxy.stalls_redials = True
proxy.stall_connections(after_bytes=20_000)
leader.send_request("PATCH", "/v1/peers", {"add": [{"address": f"127.0.0.1:{proxy.listen_port}", "metered": True}]})
assert proxy.has_stalled.wait(60)
start = time.monotonic()
try:
    body = {"address": f"127.0.0.1:{archive.listen_port}", "metered": True}
    is_complete = follower.send_request("POST", "/v1/sync", body, timeout_s=MAX_WAIT_S)["complete"]
except TimeoutError:
    is_complete = False
print(
    f"{time.monotonic() - start:.0f} s; leader_followed:",
    follower.get_status()["totals"]["path_counts"].get("leader_followed"),
)
check_condition(
    is_complete,
    f"{MAX_WAIT_S} s after its leader's uplink went silent, the follower shows only {list(follower.read_items(board))}",
)
