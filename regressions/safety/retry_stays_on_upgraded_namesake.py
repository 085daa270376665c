"""Expected: a retry does not overwrite an edit that followed its first commit (A5).
0.5.0: it stays if several tasks of 0.3.0 have that id, and one has moved.
"""

from support.case import IS_CONTROL, check_condition
from support.operations import build_create, build_move, build_set
from support.restored_tablet import RestoredTablet
from support.upgrades import upgrade_nodes, use_previous_release

use_previous_release()
scenario = RestoredTablet()
first, second, third = scenario.boards
scenario.archive.commit_operations(build_create(second, "task", {"title": "other"}))
if not IS_CONTROL:
    scenario.archive.commit_operations(build_move(second, "task", third))
upgrade_nodes(*scenario.fleet.nodes)
scenario.read_outcome()
request, edit = ([build_set(first, "task", status=status)] for status in ("started", "done"))
scenario.repeat_transaction(request, edit, is_after_meeting=False)
status = scenario.read_outcome()[0]["task"]["status"]
check_condition(status == "done", f"the devices show the status {status!r}, expected 'done'")
