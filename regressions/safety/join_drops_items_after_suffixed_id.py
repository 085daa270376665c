"""Expected: a tablet that joins a board with one `duplicate_id` conflict shows all of its items (B11, B3, B5, I23, R8).
0.4.0: it lacks the items 10 to 19 and 100 for good, and every meeting is complete. A frame of the snapshot ends with
the item `1~xxxxxxxx`, and the receiver continues after that suffixed id instead of after `1`.
"""

import random

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
target, source = sorted(archive.create_board(name) for name in "XY")
crew = add_holder(fleet, "crew", archive, target)
dispatcher = add_holder(fleet, "dispatcher", archive, source, target)
crew.commit_operations(
    *[build_create(target, str(number), {"title": f"Clear road {number}"}) for number in range(1, 101)]
)
set_clocks(fleet, 60)
moved_id = "0" if IS_CONTROL else "1"
# The note makes a frame end with this task. Without it, that depends on the sizes of the items before it.
dispatcher.commit_operations(build_create(source, moved_id, {"note": random.Random(1).randbytes(1_500).hex()}))
dispatcher.commit_operations(build_move(source, moved_id, target))
sync_through(archive, crew, dispatcher)
expected = archive.read_items(target)
assert len(expected) == 101

newcomer = add_holder(fleet, "newcomer", archive, target)
sync_through(newcomer, archive, crew)
missing_ids = sorted(expected.keys() - newcomer.read_items(target).keys())
check_condition(not missing_ids, f"after 7 complete meetings the newcomer lacks the items {missing_ids}")
