"""Expected: the replacement of a lost archive refills from a tablet in short windows, since each keeps what arrived
(R4, G12, B2).
0.4.0: each window starts with the same upload of unarchived entries, which the archive holds back until it has
refilled.
"""

import random

from support.api import commit_each
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import sync_in_window
from support.proxies import SatelliteProxy

WINDOW_BYTES, WINDOW_COUNT = 30_000, 15

generator, fleet = random.Random(1), Fleet()
lost_archive, tablet = fleet.add_node("lost-archive", is_archive=True), fleet.add_node("tablet")
board = tablet.create_board()
tablet.commit_operations({"op": "create", "board": board, "item": "hose", "counters": {"count": 40}})
# In the control the lost disk had nothing of this tablet.
if not IS_CONTROL:
    assert tablet.sync_with(lost_archive, metered=True)["complete"]
lost_archive.kill()
archive = fleet.add_node("archive", is_archive=True)

notes = [generator.randbytes(100).hex() for _ in range(350)]
commit_each(
    tablet,
    [
        {"op": "create", "board": board, "item": f"task-{index}", "fields": {"note": note}}
        for index, note in enumerate(notes)
    ],
)
sent_bytes = 0
for window_index in range(WINDOW_COUNT):  # noqa: B007 (`summary` reads the last value)
    sent_bytes += min(WINDOW_BYTES, sync_in_window(tablet, archive, WINDOW_BYTES, SatelliteProxy)["bytes_sent"])
    item_count = len(archive.read_snapshot()["boards"].get(board, {}).get("items", {}))
    if item_count > len(notes):
        break
held_back_count = archive.get_status()["held_back_count"]
fleet.close()
summary = (
    f"after {window_index + 1} windows and {sent_bytes} B the archive shows {item_count} "
    f"items and holds back {held_back_count}"
)
print(summary)
check_condition(item_count > len(notes), f"an upload of about 40 kB has not ended: {summary}")
