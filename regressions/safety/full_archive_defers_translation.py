"""Expected: an archive that is upgraded from 0.3.0 on a full disk shows both tasks with one id once it has space.
Without the fix: it retries their translation only after 10 minutes, and shows one. The control's disk has space.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_large_task, build_move
from support.upgrades import upgrade_nodes, use_previous_release
from support.volumes import Volume

use_previous_release()
fleet = Fleet()
volume = Volume(fleet, "archive", size_mib=128, is_archive=True)
archive = volume.node
first, second, target, other = (archive.create_board() for _ in range(4))
archive.commit_operations(*(build_create(board, "1", {"title": board}) for board in (first, second)))
for index in range(100):
    archive.commit_operations(build_large_task(other, f"task-{index}", 100_000))
tablets = [add_holder(fleet, board, archive, board, target) for board in (first, second)]
for tablet in tablets:
    tablet.commit_operations(build_move(tablet.name, "1", target))
for tablet in tablets:
    complete_meeting(tablet, archive)
archive.kill(signal.SIGTERM)
volume.fill_space(free_bytes=(64 << 20) * IS_CONTROL)
upgrade_nodes(archive, *tablets)
archive.get_status()
volume.free_space()
for tablet in tablets * 3:
    tablet.sync_with(archive)
titles = [sorted(task["fields"]["title"] for task in node.read_items(target).values()) for node in fleet.nodes]
check_condition(titles == [sorted([first, second])] * 3, f"the devices show the titles {titles}, expected two each")
