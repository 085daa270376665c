"""Expected: in a fleet without an archive, a tablet joins a board whose only holder was destroyed, since a mate stores
every transaction on it whole. A meeting with that holder that was cut changes nothing (G11, G14, R4, B2).
Without the fix: the first piece of the holder's snapshot excludes the board from the join from the log for good.
"""

from support.api import find_items
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting, sync_in_window
from support.operations import build_create, build_random_text

TASK_COUNT = 40

fleet = Fleet()
holder, mate, joiner = (fleet.add_node(name) for name in ("holder", "mate", "joiner"))
board, mate_board = holder.create_board("tasks"), holder.create_board("mate")
for index in range(TASK_COUNT):
    holder.commit_operations(build_create(board, f"task-{index}", {"note": build_random_text(2_000, index)}))
complete_join(mate, holder, mate_board)
assert holder.get_status()["unforwarded_count"] == 0
joiner.change_replica_set(join=[board])
if not IS_CONTROL:
    assert not sync_in_window(joiner, holder, 30_000)["complete"]
holder.kill()
fleet.run_command("revoke", "holder", "--yes", "--data-dir", mate.directory)
for day in range(0, 18, 3):
    set_clocks_and_wait(fleet, day * DAY_S)
    complete_meeting(joiner, mate)
items = find_items(joiner, board)
check_condition(
    not isinstance(items, str) and len(items) == TASK_COUNT,
    f"after 6 meetings in 15 days the read gives {items if isinstance(items, str) else len(items)}; the joiner "
    f"stores {joiner.get_status()['undelivered_count']} of {TASK_COUNT} transactions whole",
)
