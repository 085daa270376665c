"""Expected: after a rebuild, a tablet's joined boards are `joining` only until it meets a holder (S11, R8, B6).
0.4.0: a created board that is written after the rebuild stays active at its old cut, so the join needs a peer with
both.
"""

import signal

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import truncate_database
from support.fleet import Fleet
from support.operations import build_add, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
tablet, holder, author = (fleet.add_node(name) for name in ("tablet", "holder", "author"))
board = author.create_board("crew")
author.commit_operations(build_supply(board, "hose", 40))
author.sync_with(archive)
for node in (tablet, holder):
    node.change_replica_set(join=[board])
    node.sync_with(archive)
notes = tablet.create_board("notes")
holder.commit_operations(build_add(board, "hose", -1))
for node in (holder, tablet, holder):
    node.sync_with(archive)
    node.send_request("POST", "/v1/compact")  # Stands in for the retention period.
archive.kill()
tablet.kill(signal.SIGTERM)
truncate_database(tablet)
tablet.start()
tablet.commit_operations(build_supply(notes))
if IS_CONTROL:
    tablet.change_replica_set(leave=[notes])
for _ in range(4):
    report = tablet.sync_with(holder)
    holder.sync_with(tablet)
count = find_count(tablet, board, "hose")
check_condition(
    count == 39,
    f"expected the count 39 after 8 meetings with a holder, got {count}; complete is {report['complete']}",
)
