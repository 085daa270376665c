"""Expected: an archive that is upgraded from 0.3.0 on a full disk shows an edit from the board of a move that has lost.
Without the fix: it counts two tasks, and lists the winning copy as pending. The control's disk has space.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_large_task, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release
from support.volumes import Volume

use_previous_release()
fleet = Fleet()
volume = Volume(fleet, "archive", size_mib=128, is_archive=True)
archive = volume.node
source, first, second, other = (archive.create_board() for _ in range(4))
archive.commit_operations(build_create(source, "1", {"title": "old"}))
for index in range(100):
    archive.commit_operations(build_large_task(other, f"task-{index}", 100_000))
loser, winner = (add_holder(fleet, board, archive, source, board) for board in (first, second))
loser.commit_operations(build_move(source, "1", first))
winner.send_request("PUT", "/v1/clock", {"offset_s": 60})
winner.commit_operations(build_move(source, "1", second))
for tablet in (loser, winner):
    complete_meeting(tablet, archive)
assert "1" in loser.read_items(first)
archive.kill(signal.SIGTERM)
volume.fill_space(free_bytes=(64 << 20) * IS_CONTROL)
upgrade_nodes(archive, loser, winner)
loser.commit_operations(build_set(first, "1", title="new"))
# In a meeting with the archive, the author would repair its edit.
courier = fleet.add_node("courier")
complete_meeting(courier, loser)
courier.sync_with(archive)
content = archive.read_snapshot()["boards"][second]
title = content["items"].get("1", {}).get("fields", {}).get("title")
check_condition(title == "new", f"the archive shows {content}, expected the title 'new'")
