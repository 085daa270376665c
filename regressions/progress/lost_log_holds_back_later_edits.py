"""Expected: whoever shows a transaction can pass it on, also without an archive (G11, G14, B2).
Once: a tablet that has lost its log still shows a destroyed author's draw. Peers hold its own later draw back until a
write-off.
"""

import shutil

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_draw, build_supply

fleet = Fleet()
author = fleet.add_node("author")
board = author.create_board()
author.commit_operations(build_supply(board))
tablet, mate = (add_holder(fleet, name, author, board) for name in ("tablet", "mate"))
author.commit_operations(build_draw(board, 3))
complete_meeting(tablet, author)
author.kill()
tablet.commit_operations(build_draw(board, 1))
tablet.kill()
if not IS_CONTROL:
    shutil.rmtree(tablet.directory + "/store")
sync_through(mate, tablet.start(), must_complete=False)
counts = [find_active_count(node, board) for node in (tablet, mate)]
check_condition(counts == [36, 36], f"the tablet and its mate show {counts}, expected 36")
