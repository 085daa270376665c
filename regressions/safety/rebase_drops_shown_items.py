"""Expected: a tablet that replaces its boards by snapshots keeps showing the items that it has created (G5, G13, I23).
0.4.0: its own items 10 to 19 and 100 disappear for good, with the cause of `join_drops_items_after_suffixed_id`.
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
sync_through(archive, crew)
set_clocks(fleet, 60)
moved_id = "0" if IS_CONTROL else "1"
dispatcher.commit_operations(build_create(source, moved_id, {"note": random.Random(1).randbytes(1_500).hex()}))
dispatcher.commit_operations(build_move(source, moved_id, target))
medic = add_holder(fleet, "medic", archive, target)
medic.commit_operations(build_create(target, "briefing", {"title": "Attend briefing"}))
sync_through(archive, medic, dispatcher)
# Without its history, the dispatcher can serve only snapshots.
dispatcher.send_request("POST", "/v1/compact")
sync_through(dispatcher, crew)
sync_through(archive, crew)
missing_ids = sorted(archive.read_items(target).keys() - crew.read_items(target).keys())
check_condition(not missing_ids, f"the crew no longer shows the items {missing_ids}")
