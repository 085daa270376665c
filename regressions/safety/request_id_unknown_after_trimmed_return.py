"""Expected: once a restored tablet shows its own later transaction again, a retry of its `request_id` writes nothing
(O4, A5).
0.4.0: a crew mate returns the transaction trimmed, without the request's hash. The draw of 3 counts twice.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_draw, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
tablet = fleet.add_node("tablet")
mate = fleet.add_node("mate")
board = tablet.create_board()
tablet.commit_operations(build_supply(board))
tablet.sync_with(archive)
mate.change_replica_set(join=[board])
mate.sync_with(archive)
backup = tablet.create_backup()
first_id = tablet.commit_operations(build_draw(board, 3), request_id="draw-1")
tablet.sync_with(archive)
# An uplink carries archived transactions trimmed. In the control the link is local, and carries them whole.
mate.sync_with(archive, metered=not IS_CONTROL)
tablet.restore_backup(backup)
for _ in range(2):
    assert tablet.sync_with(mate)["complete"]
assert read_count(tablet, board) == 37, "the restored tablet does not show its draw again"
print(first_id, tablet.get_transaction_state(first_id))
second_id = tablet.attempt_commit(build_draw(board, 3), request_id="draw-1")
for _ in range(2):
    tablet.sync_with(archive)
counts = [read_count(node, board) for node in (tablet, archive)]
check_condition(
    counts == [37, 37], f"the retry of {first_id} returned {second_id}; the counts are {counts}, expected 37"
)
