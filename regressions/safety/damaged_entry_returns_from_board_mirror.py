"""Expected: one damaged byte loses no transaction that a tablet shows, also if its author is destroyed (G11, S12).
0.5.0: the tablet drops the entry, of which it has no second copy.
"""

import signal

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.damage import flip_byte, get_database_path
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_draw, build_random_text, build_set, build_supply

fleet = Fleet()
author = fleet.add_node("author")
board, note = author.create_board(), build_random_text(20_000, 1)
author.commit_operations(build_supply(board))
tablet, mate = (add_holder(fleet, name, author, board) for name in ("tablet", "mate"))
author.commit_operations(build_draw(board, 3), build_create(board, "task", {"note": note}))
# Only the log keeps the note.
author.commit_operations(build_set(board, "task", note=None))
complete_meeting(tablet, author)
author.kill()
tablet.kill(signal.SIGTERM)
path = get_database_path(tablet)
if not IS_CONTROL:
    flip_byte(path, max(path.read_bytes().find(note[start : start + 16].encode()) for start in (9_000, 9_100)))
sync_through(mate, tablet.start(), must_complete=False)
count = find_active_count(mate, board)
check_condition(count == 37, f"the mate shows {count}, expected 37")
