"""Expected: when snapshots separate two tasks of 0.3.0 with one id, a tablet shows its edit on the task that it edited.
Without the fix: the edit is on the task that arrived last, until later snapshots come. The control edits afterwards.
"""

from support.case import IS_CONTROL, check_condition
from support.operations import build_set
from support.provisional import ProvisionalCamp

camp = ProvisionalCamp(reverses_moves=True)
camp.stage_snapshots_at_relay()
(tablet,) = camp.tablets
if IS_CONTROL:
    camp.meet_relay()
title = tablet.read_items(camp.target)["1"]["fields"]["title"]
tablet.commit_operations(build_set(camp.target, "1", status="done"))
camp.meet_relay()
items = tablet.read_items(camp.target)
edited = [item["fields"]["title"] for item in items.values() if "status" in item["fields"]]
check_condition(edited == [title], f"the task with the title {title} was edited, and the tablet shows {items}")
