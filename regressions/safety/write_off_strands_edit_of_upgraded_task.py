"""Expected: after the write-off of a move, later edits follow the task to the board that still has it (O11, B1).
0.4.0: for a task from 0.3.0 they stay hidden on the destination for good.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
author = fleet.add_node("author")
tablet = fleet.add_node("tablet")
source, destination = author.create_board("source"), author.create_board("destination")
author.commit_operations({"op": "create", "board": source, "item": "task", "fields": {"status": "open"}})
author.sync_with(archive)
tablet.change_replica_set(join=[destination])
tablet.sync_with(archive)
upgrade_nodes(*fleet.nodes)

backup = archive.create_backup()
lost_id = author.commit_operations({"op": "move", "board": source, "item": "task", "to": destination})
author.sync_with(archive)
tablet.sync_with(archive, metered=True)
author.kill()
archive.restore_backup(backup)
edit_id = tablet.commit_operations({"op": "set", "board": destination, "item": "task", "fields": {"status": "done"}})
tablet.sync_with(archive, metered=True)
fleet.request_write_off(lost_id, archive)
for _ in range(3):
    tablet.sync_with(archive)
assert tablet.get_transaction_state(edit_id) == "archived"
statuses = [task["fields"]["status"] for board in (source, destination) for task in archive.read_items(board).values()]
check_condition(statuses == ["done"], f"after the archived edit to 'done', the archive shows the statuses {statuses}")
