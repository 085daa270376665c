"""Expected: in a fleet without an archive, an upgraded tablet shows the items that 0.4.0 has dropped, also on a board
that it joins from a damaged tablet of that release (B3, B5, G14).
0.4.0: a truncated board stays so, and so does every copy of it.
"""

from support.case import check_condition
from support.damaged_boards import create_suffixed_board
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create
from support.upgrades import upgrade_nodes, use_release_0_4

use_release_0_4()
fleet = Fleet()
owner = fleet.add_node("owner")
board = create_suffixed_board(fleet, owner)
tablet, old = (add_holder(fleet, name, owner, board) for name in ("tablet", "old"))
assert "10" not in tablet.read_items(board) and "10" not in old.read_items(board)
tablet.commit_operations(build_create(board, "unsent"))
early_joiner = add_holder(fleet, "early-joiner", old, board)
upgrade_nodes(tablet, old, early_joiner)
for node in (tablet, early_joiner):
    complete_meeting(node, old)
for node in (tablet, early_joiner, add_holder(fleet, "joiner", old, board)):
    missing_ids = sorted({*owner.read_items(board), "unsent"} - node.read_items(board).keys())
    check_condition(not missing_ids, f"{node.name} lacks the items {missing_ids}")
