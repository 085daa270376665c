"""Expected: of two concurrent edits from right clocks the later wins, when no wrong clock has written that task (G8,
I6).
0.4.0: after a fast clock has written another item, the earlier edit of a task that has moved wins, although it is an
hour older.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
fast, early, late = (fleet.add_node(name) for name in ("fast", "early", "late"))
source, board = archive.create_board("source"), archive.create_board("board")
archive.commit_operations({"op": "create", "board": source, "item": "task", "fields": {"status": "new"}})
archive.commit_operations({"op": "move", "board": source, "item": "task", "to": board})
for node in (fast, early, late):
    node.change_replica_set(join=[source, board])
    node.sync_with(archive)
if not IS_CONTROL:
    fast.send_request("PUT", "/v1/clock", {"offset_s": 86400})
fast.commit_operations({"op": "create", "board": board, "item": "other", "fields": {"a": 1}})
early.sync_with(fast)
early.commit_operations({"op": "set", "board": board, "item": "task", "fields": {"status": "earlier"}})
for node in (archive, early, late):
    node.send_request("PUT", "/v1/clock", {"offset_s": 3600})
late.commit_operations({"op": "set", "board": board, "item": "task", "fields": {"status": "later"}})
for node in (early, late) * 2:
    node.sync_with(archive)
values = [node.read_items(board)["task"]["fields"]["status"] for node in (archive, early, late)]
check_condition(set(values) == {"later"}, f"the devices show the statuses {values}, expected 'later'")
