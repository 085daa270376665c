"""Expected: after an upgrade and one meeting with an archive, a tablet counts each addition once (B5, I7).
0.4.0: an addition that a join has doubled stays so.
"""

from support.api import read_count
from support.case import check_condition
from support.damaged_boards import join_beside_open_join
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_draw
from support.upgrades import upgrade_nodes, use_release_0_4

use_release_0_4()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
mate, joiner, newcomer = map(fleet.add_node, ("mate", "joiner", "newcomer"))
board = join_beside_open_join(fleet, archive, mate, joiner, newcomer)
assert read_count(newcomer, board) == 4_700
newcomer.send_request("POST", "/v1/compact", {})
newcomer.commit_operations(build_draw(board, 1))
upgrade_nodes(archive, newcomer)
newcomer.commit_operations(build_draw(board, 2))
complete_meeting(newcomer, archive, metered=True, relay=False)
counts = [read_count(node, board) for node in (archive, newcomer)]
check_condition(counts == [5_197] * 2, f"the archive and the tablet show {counts}, expected 5197")
