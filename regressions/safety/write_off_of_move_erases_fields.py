"""Expected: the write-off of a move removes no field that an intact create wrote, least of all once the move is
reissued (B1, O10, O11).
0.4.0: if an edit was concurrent with the move, the archive removes every older field of the task for good.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
mover = fleet.add_node("mover")
editor = fleet.add_node("editor")
source, destination = editor.create_board("source"), mover.create_board("destination")
fields = {"title": "Evacuate", "address": "12 Ridge Road"}
editor.commit_operations({"op": "create", "board": source, "item": "task", "fields": fields})
editor.sync_with(archive)
mover.change_replica_set(join=[source])
mover.sync_with(archive)
backup = archive.create_backup()
editor.commit_operations({"op": "set", "board": source, "item": "task", "fields": {"note": "Two dogs"}})
if IS_CONTROL:
    editor.sync_with(mover)
lost_id = mover.commit_operations({"op": "move", "board": source, "item": "task", "to": destination})
mover.sync_with(archive)
for _ in range(2):
    editor.sync_with(archive, metered=True)
expected = archive.read_items(destination)["task"]["fields"]
assert expected == {**fields, "note": "Two dogs"}

archive.restore_backup(backup)
editor.sync_with(archive, metered=True)
fleet.request_write_off(lost_id, archive)
editor.sync_with(archive, metered=True)
print("after the write-off:", archive.read_snapshot())
# The mover was only offline, so no transaction is lost.
for tablet in (mover, editor) * 3:
    tablet.sync_with(archive)
results = {node.name: node.read_items(destination).get("task", {}).get("fields") for node in (archive, mover)}
check_condition(
    all(shown == expected for shown in results.values()),
    f"the task's fields are {results}, expected {expected}",
)
