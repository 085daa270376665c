"""Expected: an accepted overdraw is closed on each device that the acceptance reaches (I27, I23). Without the fix: a
tablet of 0.5.0 that catches up by a state transfer from an archive of 0.4.0 lists it, also after the archive's upgrade.
That transfer gives each addition its latest stamp, which is above the accepted one.
"""

from support.api import accept_conflicts, commit_each
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting, sync_through
from support.operations import build_add, build_draw, build_supply
from support.upgrades import upgrade_nodes, use_release_0_4, use_release_0_5

use_release_0_4()
fleet = Fleet()
archive, editor = fleet.add_node("archive", is_archive=True), fleet.add_node("editor")
board = editor.create_board()
editor.commit_operations(build_supply(board, count=1), build_supply(board, "fuel", 10_000))
complete_meeting(editor, archive)
use_release_0_5()
tablet = fleet.add_node("tablet", *["--no-coalescing"] * IS_CONTROL)
complete_join(tablet, archive, board)

editor.commit_operations(build_draw(board, 3))
accept_conflicts(editor)
set_clocks(fleet, 60)
commit_each(editor, [build_add(board, "fuel", -1)] * 4_200)
sync_through(archive, editor)
complete_meeting(tablet, archive, metered=True)
upgrade_nodes(*fleet.nodes)
sync_through(archive, editor, tablet)
conflicts = {node.name: node.list_conflicts() for node in (archive, editor, tablet)}
fleet.close()
check_condition(not any(conflicts.values()), f"the accepted overdraw is listed: {conflicts}")
