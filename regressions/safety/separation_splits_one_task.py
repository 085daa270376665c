"""Expected: concurrent creates of one id on one board give one task, also if they are from 0.3.0 and two tablets then
move it to the same board (I11, I12). An earlier fix: the archive takes the two moves for two tasks, adds a second one,
and removes a field from the first.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move
from support.upgrades import upgrade_nodes, use_previous_release

use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, destination = archive.create_board("source"), archive.create_board("destination")
first, second = (add_holder(fleet, name, archive, source, destination) for name in ("first", "second"))
first.commit_operations(build_create(source, "task", {"title": "Evacuate", "note": "Two dogs"}))
set_persistent_clocks(fleet, 60)
second.commit_operations(build_create(source, "task", {"title": "Evacuate", "crew": 7}))
if IS_CONTROL:
    sync_through(archive, first, second)
upgrade_nodes(*fleet.nodes)
for tablet in (first, second):
    tablet.commit_operations(build_move(source, "task", destination))
sync_through(archive, first, second)
expected = {"task": {"title": "Evacuate", "note": "Two dogs", "crew": 7}}
for node in fleet.nodes:
    shown = {task: item["fields"] for task, item in node.read_items(destination).items()}
    check_condition(shown == expected, f"{node.name} shows {shown}, expected {expected}")
