"""Expected: the effects of a reissued transaction count once, also after its author's store is rebuilt (O10, B5, S12).
0.4.0: the mirror has the written-off entry and its reissue, but not the write-off, so the rebuild applies both.
"""

import signal

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import truncate_database
from support.fleet import Fleet
from support.operations import build_add, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
author = fleet.add_node("author")
holder = fleet.add_node("holder")
board, other_board = author.create_board(), author.create_board()
author.commit_operations(build_supply(board, "hose", 40), build_supply(other_board, "water", 5))
author.sync_with(archive)
holder.change_replica_set(join=[board])
holder.sync_with(archive)
backup = archive.create_backup()
lost_id = author.commit_operations(build_add(board, "hose", -10), build_add(other_board, "water", -1))
author.sync_with(archive)
holder.sync_with(archive, relay=False)
archive.restore_backup(backup)
holder.commit_operations(build_add(board, "hose", -1))
holder.sync_with(archive, relay=False)
fleet.request_write_off(lost_id, archive)
for node in (author, holder) * 2:
    node.sync_with(archive)
assert [find_count(node, board, "hose") for node in fleet.nodes] == [29] * 3, "the reissue has not reached every device"
author.kill(signal.SIGTERM)
if not IS_CONTROL:
    truncate_database(author)
author.start()
author.commit_operations(build_supply(other_board, "fuel", 1))
author.get_status()
offline_count = find_count(author, board, "hose")
for node in (author, holder) * 3:
    node.sync_with(archive)
counts = {node.name: find_count(node, board, "hose") for node in fleet.nodes}
# An older state is allowed after a rebuild: 40 or 30.
check_condition(
    offline_count in (None, "board_joining", 40, 30, 29) and set(counts.values()) == {29},
    f"40 - 10 - 1 shows as {offline_count} after the rebuild, and as {counts} after the meetings",
)
