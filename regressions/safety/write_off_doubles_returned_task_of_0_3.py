"""Expected: a task of 0.3.0 that has returned to its board is there once after the write-off of its first move, also if
another task has its id.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_own_boards, sync_through
from support.operations import build_create, build_move
from support.upgrades import upgrade_nodes, use_previous_release

use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, other, target = sorted(archive.create_board() for _ in range(3))
archive.commit_operations(
    build_create(source, "1", {"title": "first"}), build_create(other, "2" if IS_CONTROL else "1", {"title": "second"})
)
mover, crew = (add_holder(fleet, name, archive, source, target) for name in ("mover", "crew"))
backup = archive.create_backup()
lost_id = mover.commit_operations(build_move(source, "1", target))
for node in (mover, crew):
    sync_own_boards(node, archive)
mover.kill()
crew.commit_operations(build_move(target, "1", source))
crew.send_request("POST", "/v1/compact")
archive.restore_backup(backup)
upgrade_nodes(archive, crew)
sync_through(archive, crew)
fleet.request_write_off(lost_id, archive)
sync_through(archive, crew)
for node in (archive, crew):
    items = node.read_items(source)
    check_condition([item["fields"] for item in items.values()] == [{"title": "first"}], f"{node.name} shows {items}")
