"""Expected: a tablet that has lost the causal past of its own commit shows its repairs on a board that it joins (B5).
0.6.0: it applies such an entry only to the boards that it stored at that time, so the joined board lacks the repaired
value for good. In the control the tablet keeps its board mirror, and with it that past.
"""

import shutil
from pathlib import Path

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_draw, build_move, build_set, build_supply
from support.testbed import wait_until

fleet = Fleet()
depot = fleet.add_node("depot")
supplies, source, destination = (depot.create_board(name) for name in ("supplies", "source", "destination"))
depot.commit_operations(build_supply(supplies), build_create(source, "task", {"status": "open"}))
tablet = add_holder(fleet, "tablet", depot, supplies, source)
mate = add_holder(fleet, "mate", depot, supplies, source, destination)
depot.commit_operations(build_draw(supplies, 3))
complete_meeting(tablet, depot)
tablet.commit_operations(build_draw(supplies, 2))
tablet.kill()
shutil.rmtree(Path(tablet.directory, "store"))
if not IS_CONTROL:
    Path(tablet.directory, "board-mirror").unlink()
tablet.start().sync_with(mate, relay=False)

# The tablet's repair carries its edit to the destination, which it joins afterwards.
tablet.commit_operations(build_set(source, "task", status="done"))
mate.commit_operations(build_move(source, "task", destination))
tablet.sync_with(mate, relay=False)
set_clocks(fleet, 4 * DAY_S)
assert wait_until(lambda: tablet.get_status()["repair_count"] == 1, 120) is not None, "the tablet has written no repair"
report = tablet.sync_with(mate, join=[destination], relay=False)
assert report["joining_board_count"] == 0, report

sync_through(depot, tablet, mate)
shown = {node.name: node.read_snapshot(boards=[destination])["boards"][destination] for node in fleet.nodes}
expected = {"items": {"task": {"fields": {"status": "done"}, "counters": {}}}}
check_condition(all(content == expected for content in shown.values()), f"the devices show {shown}")
