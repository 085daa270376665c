"""Expected: a joiner whose cut has the entries of a board does not show that board as empty (R8, B11).
0.4.0: passes, because the board stays joining. Without the fix: it lowers its cut if any one snapshot of a rebuilt
archive has an entry, and then also installs the empty snapshots of all other boards.
"""

import shutil

from support.api import find_items
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
depot, crew, joiner = map(fleet.add_node, ("depot", "crew", "joiner"))
depot_board, crew_board = depot.create_board("depot"), crew.create_board("crew")
for node, board in ((crew, crew_board), (depot, depot_board)):
    node.commit_operations(build_supply(board))
    complete_meeting(node, archive, relay=False)
complete_meeting(joiner, archive, metered=True, names=True)
archive.kill()
shutil.rmtree(archive.directory + "/store")
archive.start()
if not IS_CONTROL:
    crew.sync_with(archive)
joiner.change_replica_set(join=[depot_board, crew_board])
for _ in range(3):
    complete_meeting(joiner, archive)
items = find_items(joiner, depot_board)
fleet.close()
check_condition(items != {}, "the joiner shows the depot's board as active and empty, expected 40 hoses or joining")
