"""Expected: a tablet that is behind a compaction catches up in short windows, since each keeps what arrived (R4,
G13, B2).
0.4.0: the entries that bring its snapshots to one cut count as held back, and are dropped whenever they exceed 4,500.
"""

import random

from support.api import commit_each
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import sync_in_window

WINDOW_BYTES, LONG_WINDOW_BYTES, WINDOW_COUNT = 70_000, 180_000, 40

generator, fleet = random.Random(1), Fleet()
archive = fleet.add_node("archive", is_archive=True)
dispatcher, tablet = fleet.add_node("dispatcher"), fleet.add_node("tablet")
boards = [dispatcher.create_board() for _ in range(10)]
items = [{"board": board, "item": f"task-{board}-{index}"} for board in boards for index in range(100)]
dispatcher.commit_operations(
    *({"op": "create", **item, "fields": {"title": generator.randbytes(90).hex()}} for item in items)
)
dispatcher.sync_with(archive)
tablet.change_replica_set(join=boards)
tablet.sync_with(archive, metered=True)


def upload_edits(edit_count):
    edits = [
        {"op": "set", **generator.choice(items), "fields": {"note": generator.randbytes(10).hex()}}
        for _ in range(edit_count)
    ]
    commit_each(dispatcher, edits)
    assert dispatcher.sync_with(archive)["complete"]


def read_hashes(node):
    return node.read_snapshot(hashes_only=True)["boards"]


upload_edits(1)
# In the control the tablet's history has not expired, so it downloads the same edits without snapshots.
for day_count in (9,) if IS_CONTROL else (1, 9):
    set_clocks_and_wait(fleet, day_count * DAY_S)
if not IS_CONTROL:
    archive.send_request("POST", "/v1/compact")
sync_in_window(tablet, archive, WINDOW_BYTES)
assert IS_CONTROL or tablet.get_status()["needs_snapshots"], "the first window must bring only a part of the snapshots"

# One day's edits of a tablet's boards, and then none.
upload_edits(24_000)
received_bytes, held_back_counts = 0, []
for window_index in range(WINDOW_COUNT):
    received_bytes += sync_in_window(tablet, archive, WINDOW_BYTES if window_index else LONG_WINDOW_BYTES)[
        "bytes_received"
    ]
    is_current = read_hashes(tablet) == read_hashes(archive)
    if is_current:
        break
    set_clocks_and_wait(fleet, 10 * DAY_S + window_index * 3_600)
    held_back_counts.append(tablet.get_status()["held_back_count"])
fleet.close()
summary = f"{window_index + 1} windows brought {received_bytes} B; held_back_count after each: {held_back_counts[:12]}"
print(summary)
check_condition(is_current, f"a catch-up of about 350 kB has not ended: {summary}")
