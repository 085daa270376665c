"""Expected: a repeated `request_id` writes nothing (A5).
0.5.0: an archive of 0.4.0 does not write back the edits that a restored tablet had not shown at its retry.
"""

from support.case import IS_CONTROL, check_condition
from support.operations import build_set
from support.restored_tablet import RestoredTablet
from support.upgrades import upgrade_nodes, use_release_0_4, use_release_0_5

use_release_0_4()
scenario = RestoredTablet()
board = scenario.boards[0]
upgrade_nodes(*(scenario.fleet.nodes if IS_CONTROL else [scenario.tablet, scenario.mate]), use_release=use_release_0_5)
request, edit = (build_set(board, "task", status=status) for status in ("started", "done"))
scenario.repeat_transaction([request], [edit], is_after_meeting=False)
upgrade_nodes(*scenario.fleet.nodes)
status = scenario.read_outcome()[0]["task"]["status"]
check_condition(status == "done", f"the devices show the status {status!r}, expected 'done'")
