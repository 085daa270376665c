"""Expected: an archive serves the catch-ups of many tablets in bounded memory; the target in docs/results.md is 3 GB
(B13, R22).
0.4.0: each catch-up keeps its own copy of its whole backlog until the link has carried it, and no limit counts these
copies. 40 tablets that lack the same 100 MB take 4 GB. The case needs 6 GB of memory.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_random_text
from support.proxies import StallingProxy

TABLET_COUNT, PHOTO_COUNT, MAX_MEMORY_MB = 40, 400, 3_000

fleet = Fleet()
archive = fleet.add_node("hq", is_archive=True)
board = archive.create_board()
tablets = [fleet.add_node(f"tablet-{index}") for index in range(TABLET_COUNT)]
for tablet in tablets:
    # In the control the tablets get the same photos in snapshots instead of catch-ups.
    tablet.change_replica_set(join=[board])
    assert IS_CONTROL or tablet.sync_with(archive)["complete"]
for index in range(PHOTO_COUNT):
    archive.commit_operations(
        {
            "op": "create",
            "board": board,
            "item": f"photo-{index}",
            "fields": {"image": build_random_text(250_000, index)},
        }
    )

proxies = [StallingProxy(archive) for _ in tablets]
for tablet, proxy in zip(tablets, proxies, strict=False):
    proxy.stalls_redials = True
    proxy.stall_connections(after_bytes=100_000)
    peer = {"address": f"127.0.0.1:{proxy.listen_port}", "metered": True, "relay": False}
    tablet.send_request("PATCH", "/v1/peers", {"add": [peer]})
deadline = time.monotonic() + 60
for proxy in proxies:
    proxy.has_stalled.wait(deadline - time.monotonic())
with open(f"/proc/{archive.process.pid}/status") as status:
    memory_mb = next(int(line.split()[1]) // 1_000 for line in status if line.startswith("RssAnon"))
print("memory_mb:", memory_mb)
check_condition(
    memory_mb < MAX_MEMORY_MB,
    f"the archive uses {memory_mb} MB for {TABLET_COUNT} catch-ups of the same 100 MB",
)
