"""Expected: at a file size limit the node drops optional relay data, and accepts small local writes (S16, B6).
0.4.0: the checkpoint that precedes the drop fails at the limit, so the relay data stays and every write gets
`storage_full`.
"""

import base64
import os
import resource

from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.operations import build_add, build_supply

LIMIT_BYTES, COMMIT_COUNT = 20 << 20, 200

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source = fleet.add_node("source")
tablet = fleet.add_node("tablet")
other_board, board = source.create_board("other"), tablet.create_board("own")
for index in range(1_500):
    note = base64.b64encode(os.urandom(15_000)).decode()
    source.commit_operations({"op": "create", "board": other_board, "item": f"t{index}", "fields": {"note": note}})
source.sync_with(archive)
tablet.commit_operations(build_supply(board, "hose", 0))
resource.prlimit(tablet.process.pid, resource.RLIMIT_FSIZE, (LIMIT_BYTES, LIMIT_BYTES))
tablet.sync_with(source, relay=not IS_CONTROL)


def count_refused_commits(commit_count):
    refused_count = 0
    for _ in range(commit_count):
        try:
            tablet.commit_operations(build_add(board, "hose", 1))
        except ApiError as error:
            assert error.code == "storage_full", error
            refused_count += 1
    return refused_count


# Each commit adds at least 12 KiB to the write-ahead log, so these reach the limit unless a checkpoint
# succeeds.
any(count_refused_commits(10) for _ in range(200))
refused_count, status = count_refused_commits(COMMIT_COUNT), tablet.get_status()
check_condition(
    refused_count == 0,
    f"{refused_count} of {COMMIT_COUNT} commits got storage_full beside {status['relay_bytes']} "
    "B of archived relay data",
)
