"""Expected: a precondition fails if the device does not show the expected value, so a stale form cannot overwrite a
newer edit (A6, I12).
0.4.0: for a pending task from 0.3.0, the precondition is compared with the outdated value that `missing_fields`
withholds. `status` "open" passes although the device has applied "done", which the write then replaces.
"""

import signal
import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
first, second, observer = (fleet.add_node(name) for name in ("first", "second", "observer"))
origin, first_stop, first_end, second_stop, second_end = (first.create_board() for _ in range(5))
first.commit_operations(build_create(origin, "task", {"status": "open"}))
for node, boards in [(second, [origin, second_stop, second_end]), (observer, [first_end, second_end])]:
    node.change_replica_set(join=boards)
    complete_meeting(node, first)
first.change_replica_set(leave=[second_stop, second_end])
upgrade_nodes(*fleet.nodes, signal_number=signal.SIGKILL)

first.commit_operations(build_move(origin, "task", first_stop))
first.commit_operations(build_move(first_stop, "task", first_end))
first.commit_operations(build_set(first_end, "task", status="done"))
time.sleep(1.1)
second.commit_operations(build_move(origin, "task", second_stop))
second.commit_operations(build_move(second_stop, "task", second_end))
complete_meeting(observer, first)
assert observer.read_items(first_end)["task"]["fields"] == {"status": "done"}
complete_meeting(observer, second)

content = observer.read_snapshot()["boards"][second_end]
precondition = {"board": second_end, "item": "task", "fields": {"status": "open"}}
transaction = observer.attempt_commit(build_set(second_end, "task", status="assigned"), preconditions=[precondition])
check_condition(transaction is None, f'the precondition status "open" passed while the board showed {content}')
