"""Expected: after one complete meeting with an otherwise idle archive, a tablet shows the archive's items (R3, O21).
0.4.0: with many conflicts the meeting ends before their repairs are exchanged. Dozens of boards differ until the next
one.
"""

import subprocess

from support.case import BINARY, IS_CONTROL, check_condition
from support.fleet import Fleet, Node, Proxy

TIMEOUT_S = 600
TRANSACTIONS_PER_DAY = "100" if IS_CONTROL else "1000"

fleet = Fleet()
options = [
    "--workload",
    "uneven",
    "--tablets",
    "100",
    "--hours",
    "72",
    "--transactions-per-day",
    TRANSACTIONS_PER_DAY,
]
subprocess.run([BINARY, "fleet", "generate", *options, "--seed", "1", "--output", "busy.jsonl"], check=True)
subprocess.run(
    [BINARY, "fleet", "prepare-catch-up", "busy.jsonl", "--output-dir", "nodes", "--tablet", "tablet-00001"],
    check=True,
)
archive, tablet = (Node(fleet, name, f"nodes/{name}").start() for name in ("archive", "tablet-00001"))
proxy = Proxy(archive, round_trip_s=0.7, bytes_per_s=100_000)
result = tablet.send_request("POST", "/v1/sync", {"address": f"127.0.0.1:{proxy.listen_port}"}, timeout_s=300)
assert result["complete"], result
shown = tablet.read_snapshot(hashes_only=True)["boards"]
expected = archive.read_snapshot(boards=list(shown), hashes_only=True)["boards"]
differing_count = sum(shown[board]["hash"] != expected[board]["hash"] for board in shown)
check_condition(
    differing_count == 0, f"{differing_count} of {len(shown)} boards differ from the archive after {result}"
)
