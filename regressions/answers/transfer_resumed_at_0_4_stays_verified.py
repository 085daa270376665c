"""Expected: an accepted overdraw is closed on each device that the acceptance reaches (I27, I23).
0.4.0: passes. An earlier fix: a state transfer that starts at an archive of 0.5.0 and continues at one of 0.4.0 has
that release's wrong stamps, but its board stays verified. The tablet lists the overdraw, also after the whole fleet's
upgrade.
"""

from support.api import accept_conflicts, commit_each
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting, sync_in_window, sync_through
from support.operations import build_add, build_draw, build_large_task, build_supply
from support.upgrades import upgrade_nodes, use_release_0_4, use_release_0_5

use_release_0_4()
fleet = Fleet()
old_archive, editor = fleet.add_node("old-archive", is_archive=True), fleet.add_node("editor")
board = editor.create_board()
editor.commit_operations(build_supply(board, count=1), build_supply(board, "fuel", 10_000))
complete_meeting(editor, old_archive)
use_release_0_5()
new_archive, tablet = fleet.add_node("new-archive", is_archive=True), fleet.add_node("tablet")
complete_join(tablet, old_archive, board)

editor.commit_operations(build_draw(board, 3))
accept_conflicts(editor)
set_clocks(fleet, 60)
commit_each(editor, [build_add(board, "fuel", -1)] * 4_200)
# These ids sort before the supplies, and fill the first window.
editor.commit_operations(*(build_large_task(board, f"assignment-{index}", 1_000) for index in range(60)))
sync_through(old_archive, editor, new_archive)
assert not sync_in_window(tablet, old_archive if IS_CONTROL else new_archive, 20_000)["complete"]
complete_meeting(tablet, old_archive, metered=True)
upgrade_nodes(*fleet.nodes)
sync_through(old_archive, editor, tablet)
conflicts = {node.name: node.list_conflicts() for node in fleet.nodes}
fleet.close()
check_condition(not any(conflicts.values()), f"the accepted overdraw is listed: {conflicts}")
