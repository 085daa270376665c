"""Expected: after the write-off of a move, a task that has moved again is on one board of the archive (I12, I8, O11).
0.4.0: the archive shows it on its first and its last board for good. No location key leads to the first board any more,
and an archive indexes only due and pending slots. Tablets of those two boards edit independent copies, and no conflict
is listed.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import complete_join, sync_through
from support.operations import build_create, build_draw, build_move, build_set, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
creator, lost, survivor = (fleet.add_node(name) for name in ("creator", "lost", "survivor"))
first, second, third = creator.create_board("first"), survivor.create_board("second"), survivor.create_board("third")
creator.commit_operations(build_create(first, "task", {"title": "Clear road", "status": "new"}), build_supply(first))
sync_through(archive, creator, survivor)
complete_join(lost, archive, first, second)
backup = archive.create_backup()
if IS_CONTROL:
    # The move is in the backup, so only the draw is written off.
    lost.commit_operations(build_move(first, "task", second))
    sync_through(archive, lost)
    backup = archive.create_backup()
    lost_id = lost.commit_operations(build_draw(first, 1))
else:
    lost_id = lost.commit_operations(build_move(first, "task", second), build_draw(first, 1))
sync_through(archive, lost, survivor)
survivor.commit_operations(build_move(second, "task", third))
sync_through(archive, survivor, creator)
for node in (creator, survivor):
    node.send_request("POST", "/v1/compact")
lost.kill()
archive.restore_backup(backup)
sync_through(archive, survivor, creator)
fleet.request_write_off(lost_id, archive)
sync_through(archive, survivor, creator)
survivor.attempt_commit(build_set(third, "task", status="done"))
for day_count in (0, 4, 8):
    set_clocks_and_wait(fleet, day_count * DAY_S)
    sync_through(archive, survivor, creator)
copies = {
    name: items["task"]["fields"]["status"]
    for name, board in [("first", first), ("second", second), ("third", third)]
    if "task" in (items := archive.read_items(board))
}
conflicts = archive.list_conflicts()
fleet.close()
check_condition(len(copies) == 1, f"the archive shows the task with these statuses: {copies}; conflicts: {conflicts}")
