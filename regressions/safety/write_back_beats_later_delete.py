"""Expected: a delete that follows a retried move also beats its write-back, if 0.4.0 or 0.5.0 wrote it (G7, I10).
Once: the delete has the stamp of the write-back and loses the tie, so the task returns for good.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_delete, build_move, build_set
from support.restored_tablet import RestoredTablet
from support.upgrades import upgrade_nodes, use_release_0_4, use_release_0_5

use_release_0_5()
scenario = RestoredTablet()
fleet, archive, tablet, mate = scenario.fleet, scenario.archive, scenario.tablet, scenario.mate
first, second, third = scenario.boards
mate.send_request("PUT", "/v1/clock", {"offset_s": DAY_S})
mate.commit_operations(build_set(first, "task", title="task"), build_create(first, "other", {"title": "other"}))
mate.send_request("PUT", "/v1/clock", {"offset_s": 0})
scenario.read_outcome()
deleters = {"task": add_holder(fleet, "new", archive, *scenario.boards)}
use_release_0_4()
deleters["other"] = add_holder(fleet, "old", archive, *scenario.boards)
use_release_0_5()
request, edit = (
    [build_move(source, item, to) for item in deleters] for source, to in [(first, second), (second, third)]
)
scenario.repeat_transaction(request, edit, is_after_meeting=False)
for item, deleter in deleters.items():
    complete_meeting(deleter, tablet)
    # After a future stamp, a clock that is behind gives the delete the successor of the retry's stamp.
    deleter.send_request("PUT", "/v1/clock", {"offset_s": 0})
    deleter.commit_operations(build_delete(third if IS_CONTROL else second, item))
upgrade_nodes(*fleet.nodes)
sync_through(archive, mate, tablet)
assert len(archive.read_items(third)) == 2
sync_through(archive, *deleters.values(), mate, tablet, round_count=3)
outcome = scenario.read_outcome()
check_condition(outcome == [{}, {}, {}], f"the boards have {outcome}, expected no task")
