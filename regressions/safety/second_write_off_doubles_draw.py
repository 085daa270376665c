"""Expected: a transaction counts once, also if its reissue is written off and issued again (O10, B5).
0.4.0: a tablet that shows the original and gets both write-offs applies the second reissue on top of it.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
board, other_board = author.create_board(), author.create_board()
author.commit_operations(build_supply(board), build_supply(other_board))
author.sync_with(archive)
tablet, mate = add_holder(fleet, "tablet", archive, board, other_board), add_holder(fleet, "mate", archive, board)
backup = archive.create_backup()
author.commit_operations(build_draw(board, 10))
author.sync_with(archive)
tablet.sync_with(archive, metered=True)
for _ in range(1 if IS_CONTROL else 2):
    mate.sync_with(archive, relay=False)
    archive.restore_backup(backup)
    mate.sync_with(archive, relay=False)
    for row in archive.get_status()["missing"]:
        fleet.request_write_off(row["first"], archive)
    sync_through(archive, author)
sync_through(archive, mate)
sync_through(mate, tablet)
counts = {node.name: read_count(node, board) for node in fleet.nodes}
check_condition(set(counts.values()) == {30}, f"after one draw of 10 from 40 the counts are {counts}")
