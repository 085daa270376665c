"""Expected: a rebuilt tablet keeps the unarchived causal past of its saved edits, also on a full disk (G11, S12, S18).
An earlier fix: after a rebuild that past counts as relay data until the board is joined again, so a full disk drops its
last copy.
"""

import signal

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_through
from support.operations import build_draw, build_large_task, build_supply
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=96)
tablet, archive, author = volume.node, fleet.add_node("archive", is_archive=True), fleet.add_node("author")
board, other_board = author.create_board(), author.create_board()
author.commit_operations(build_supply(board), build_supply(other_board))
complete_meeting(author, archive)
complete_meeting(tablet, archive, join=[board], relay=False)
author.commit_operations(build_draw(other_board, 5))
author.commit_operations(build_draw(board, 10))
complete_meeting(tablet, author, relay=False)
author.kill()
tablet.commit_operations(build_draw(board, 1))
notes = tablet.create_board("notes")
tablet.kill(signal.SIGTERM)
if not IS_CONTROL:
    damage_state_row(tablet)
print({key: value for key, value in tablet.start().get_status().items() if key in ("relay_bytes", "custody_bytes")})
volume.fill_space()
tablet.commit_operations(build_large_task(notes, "task", 200_000))
assert tablet.get_status()["disk"]["is_full"]
volume.free_space()
sync_through(archive, tablet)
counts = [find_count(archive, each, "hose") for each in (board, other_board)]
check_condition(
    counts == [29, 35], f"expected the counts [29, 35], got {counts}; missing: {archive.get_status()['missing']}"
)
