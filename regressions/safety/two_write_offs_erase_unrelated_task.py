"""Expected: the write-offs of two draws change no task, since neither names one and all of its transactions are intact
(B1, O11).
0.4.0: the first write-off releases a repair of the task while its move still waits for the second. The archive takes
the values for lost and writes tombstones, which beat the move. The task loses its title and its crew on every device,
for good.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting, sync_through
from support.operations import build_create, build_draw, build_move, build_set, build_supply

FIELDS = {"title": "Clear road", "crew": "C-7", "status": "new"}

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
mover, editor, lost_later, lost_earlier = (
    fleet.add_node(name) for name in ("mover", "editor", "lost-later", "lost-earlier")
)
source, destination = mover.create_board("source"), mover.create_board("destination")
mover.commit_operations(build_create(source, "task", FIELDS), build_supply(source))
sync_through(archive, mover)
for node in (editor, lost_later, lost_earlier):
    complete_join(node, archive, source, destination)
backup = archive.create_backup()

# The causal order is: the earlier draw, the move, the later draw, the editor's repair. The edit is concurrent.
editor.commit_operations(build_set(source, "task", status="done"))
earlier_id = lost_earlier.commit_operations(build_draw(source, 1))
complete_meeting(mover, lost_earlier)
mover.commit_operations(build_move(source, "task", destination))
complete_meeting(lost_later, mover)
later_id = lost_later.commit_operations(build_draw(source, 1))
sync_through(archive, lost_later)
for node in (lost_earlier, lost_later):
    node.kill()
complete_meeting(mover, archive)
complete_meeting(editor, mover)
sync_through(archive, editor, mover)
expected = FIELDS | {"status": "done"}
assert archive.read_items(destination)["task"]["fields"] == expected
for node in (mover, editor):
    node.send_request("POST", "/v1/compact")

archive.restore_backup(backup)
sync_through(archive, editor, mover)
print(archive.get_status()["missing"])
# The status lists `later_id` first. The control uses the causal order instead.
for lost_id in (earlier_id, later_id) if IS_CONTROL else (later_id, earlier_id):
    fleet.request_write_off(lost_id, archive)
sync_through(archive, editor, mover)
shown = {node.name: node.read_items(destination).get("task", {}).get("fields") for node in (archive, mover, editor)}
fleet.close()
check_condition(all(fields == expected for fields in shown.values()), f"expected {expected}, got {shown}")
