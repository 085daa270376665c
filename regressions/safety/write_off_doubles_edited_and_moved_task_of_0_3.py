"""Expected: a task of 0.3.0 that is edited and moved on after a move that is written off is on one board."""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_own_boards, sync_through
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release

use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = source, target, following = sorted(archive.create_board() for _ in range(3))
archive.commit_operations(build_create(source, "1", {"title": "first"}))
mover, crew = add_holder(fleet, "mover", archive, source, target), add_holder(fleet, "crew", archive, target, following)
backup = archive.create_backup()
lost_id = mover.commit_operations(build_move(source, "1", target))
for node in (mover, crew):
    sync_own_boards(node, archive)
mover.kill()
if not IS_CONTROL:
    crew.commit_operations(build_set(target, "1", crew=7))
crew.commit_operations(build_move(target, "1", following))
crew.send_request("POST", "/v1/compact")
archive.restore_backup(backup)
upgrade_nodes(archive, crew)
sync_through(archive, crew)
fleet.request_write_off(lost_id, archive)
sync_through(archive, crew)
items = [archive.read_items(board) for board in boards]
check_condition([len(board_items) for board_items in items] == [0, 0, 1], f"the archive shows {items}")
