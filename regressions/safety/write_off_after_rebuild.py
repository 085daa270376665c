"""Expected: after an archive with a write-off is rebuilt, a whole copy of the transaction still reaches every device
(O10, B2, B5).
0.4.0: the rebuild keeps the empty placeholder but drops the write-off. The archive never takes the author's copy,
reports it as archived, and differs from the author permanently at an equal cut.
"""

import signal

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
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
archive.kill(signal.SIGTERM)
if not IS_CONTROL:
    damage_state_row(archive)
archive.start()
joiner = fleet.add_node("joiner")
joiner.change_replica_set(join=[board])
for node in (author, holder, joiner) * 4:
    node.sync_with(archive)
counts = {node.name: find_count(node, board, "hose") for node in fleet.nodes}
print(
    "missing",
    archive.get_status()["missing"],
    [node.read_snapshot(include_cut=True)["cut"] for node in fleet.nodes],
)
check_condition(
    set(counts.values()) == {29},
    f"expected the count 29, got {counts}; the author reports {author.get_transaction_state(lost_id)!r}",
)
