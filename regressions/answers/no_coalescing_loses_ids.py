"""Expected: with --no-coalescing the change stream lists every transaction id of a large catch-up within retention
(R6).
0.4.0: the tablet follows a crew mate that takes a state transfer, and then replaces its boards by that mate's
snapshots.
"""

import time

from support.api import commit_each
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
dispatcher = fleet.add_node("dispatcher")
mate = fleet.add_node("mate")
tablet = fleet.add_node("tablet", "--no-coalescing")
board = dispatcher.create_board()
dispatcher.commit_operations({"op": "create", "board": board, "item": "hose", "counters": {"count": 10_000}})
dispatcher.sync_with(archive)
for node in (mate, tablet):
    node.change_replica_set(join=[board])
    node.sync_with(archive, metered=True)
cursor = tablet.read_snapshot()["cursor"]
transaction_ids = commit_each(
    dispatcher, [{"op": "add", "board": board, "item": "hose", "counter": "count", "delta": -1}] * 4_200
)
dispatcher.sync_with(archive)

if not IS_CONTROL:
    tablet.sync_with(mate, live=True)
for node in (mate, tablet):
    assert node.sync_with(archive, metered=True)["complete"]
    time.sleep(2)
assert tablet.read_items(board) == archive.read_items(board)
listed_ids = {transaction_id for event in tablet.read_events(cursor) for transaction_id in event["transactions"]}
fleet.close()
check_condition(
    listed_ids >= set(transaction_ids),
    f"the change stream lists {len(listed_ids)} of {len(transaction_ids)} ids",
)
