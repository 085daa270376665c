"""Expected: two tablets whose logs have gaps exclude a retry when they meet, although the archive is gone (A5, G7).
Otherwise: both wait for snapshots, and show the second draw and the retry's move and value for good.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_add, build_move, build_set, build_supply
from support.restored_tablet import RestoredTablet

scenario = RestoredTablet()
archive, tablet, mate = scenario.archive, scenario.tablet, scenario.mate
first, second, third = scenario.boards
# No tablet evicts its own entries, or those of an archive that it has stored first.
author = add_holder(scenario.fleet, "author", archive, *scenario.boards)
author.commit_operations(build_supply(third, "water", 40), build_set(first, "task", status="open"))
sync_through(archive, author, tablet, mate, round_count=1)
for node in (tablet, mate):
    node.send_request("POST", "/v1/compact")
archive.kill()
backup = tablet.create_backup()
request = [build_set(first, "task", status="started"), build_move(first, "task", second), build_add(third, "water", -3)]
tablet.commit_operations(*request, request_id="request")
complete_meeting(tablet, mate)
mate.commit_operations(build_set(second, "task", status="done"), build_move(second, "task", third))
if not IS_CONTROL:
    tablet.restore_backup(backup)
tablet.commit_operations(*request, request_id="request")
# The mate shows the retry before any device has found it to be one.
sync_through(scenario.fleet.add_node("relay"), tablet, mate, round_count=1)
for node, signal_number in ((tablet, signal.SIGTERM), (mate, signal.SIGKILL)):
    node.kill(signal_number)
    node.start()
sync_through(mate, tablet)
for node in (tablet, mate):
    shown = [node.read_items(board) for board in scenario.boards]
    tasks = [items["task"]["fields"]["status"] if "task" in items else None for items in shown]
    count = shown[2]["water"]["counters"]["count"]
    check_condition((tasks, count) == ([None, None, "done"], 37), f"{node.name} shows {tasks} and the count {count}")
