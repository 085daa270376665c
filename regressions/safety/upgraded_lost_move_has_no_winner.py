"""Expected: of two concurrent moves the later wins, and the conflict names the board that has the task (I8, I26).
0.4.0: for a task of 0.3.0, an earlier move to a board that once held another item with its id wins, and `winner` is
null as after a delete.
"""

import signal
import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
first = fleet.add_node("first")
second = fleet.add_node("second")
source, reused, other = boards = [archive.create_board(name) for name in ("source", "reused", "other")]
archive.commit_operations({"op": "create", "board": reused, "item": "1", "fields": {"title": "Old task"}})
archive.commit_operations({"op": "delete", "board": reused, "item": "1"})
time.sleep(1.1)
archive.commit_operations({"op": "create", "board": source, "item": "1", "fields": {"title": "Clear road"}})
for tablet in (first, second):
    tablet.change_replica_set(join=boards)
    tablet.sync_with(archive)
upgrade_nodes(*fleet.nodes, signal_number=signal.SIGKILL)
first.commit_operations({"op": "move", "board": source, "item": "1", "to": reused})
time.sleep(2.1)
second.commit_operations({"op": "move", "board": source, "item": "1", "to": other})
for tablet in (first, second) * 3:
    tablet.sync_with(archive)
holders = [board for board in boards if archive.read_items(board)]
winners = [conflict["winner"] for conflict in archive.list_conflicts() if conflict["type"] == "superseded_move"]
check_condition(
    holders == winners == [other], f"the task is on {holders} and the winners are {winners}, expected {other}"
)
