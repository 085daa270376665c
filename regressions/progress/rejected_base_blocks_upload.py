"""Expected: a tablet's edits reach the archive in short windows, since each keeps what arrived (R4, B2).
0.4.0: after two cut meetings the archive has lost the tablet's baseline. It discards each later window's upload with
the base.
"""

import random

from support.api import commit_each
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import sync_in_window
from support.proxies import SatelliteProxy

WINDOW_BYTES, WINDOW_COUNT = 30_000, 15

generator, fleet = random.Random(1), Fleet()
archive = fleet.add_node("archive", is_archive=True)
dispatcher = fleet.add_node("dispatcher")
tablet = fleet.add_node("tablet")
board = dispatcher.create_board()


def create_tasks(node, prefix):
    """Commits about 40 kB, and returns the ids."""
    notes = {f"{prefix}-{index}": generator.randbytes(100).hex() for index in range(350)}
    commit_each(
        node,
        [{"op": "create", "board": board, "item": item, "fields": {"note": note}} for item, note in notes.items()],
    )
    return set(notes)


dispatcher.sync_with(archive)
tablet.change_replica_set(join=[board])
assert tablet.sync_with(archive, metered=True)["complete"]

# Each of these downloads is cut before its end. The control has only one.
for index in range(1 if IS_CONTROL else 2):
    create_tasks(dispatcher, f"order-{index}")
    dispatcher.sync_with(archive)
    assert not sync_in_window(tablet, archive, WINDOW_BYTES, SatelliteProxy)["complete"]

report_ids = create_tasks(tablet, "report")
for window_index in range(WINDOW_COUNT):  # noqa: B007 (`summary` reads the last value)
    sync_in_window(tablet, archive, WINDOW_BYTES, SatelliteProxy)
    uploaded_count = len(report_ids & set(archive.read_items(board)))
    if uploaded_count == len(report_ids):
        break
rejection_count = archive.get_status()["totals"].get("path_counts", {}).get("baseline_unknown")
fleet.close()
summary = (
    f"after {window_index + 1} windows of {WINDOW_BYTES} B the archive shows {uploaded_count} "
    f"of {len(report_ids)} edits"
)
print(summary)
check_condition(uploaded_count == len(report_ids), f"{summary}; baseline_unknown={rejection_count}")
