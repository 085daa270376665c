"""Expected: an edit that follows a written-off create changes no other task (O11, I15).
The create is from 0.3.0, and one other task of that release has the id. 0.4.0: the edit stays hidden.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_set
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = board_w, board_x, board_y, board_z = [archive.create_board(name) for name in "WXYZ"]
author = add_holder(fleet, "author", archive, *boards)
author.commit_operations(build_create(board_w, "1", {"title": "first"}))
author.sync_with(archive)
tablet = add_holder(fleet, "tablet", archive, board_x)
author.commit_operations(build_create(board_x, "1", {"title": "second"}))
upgrade_nodes(*fleet.nodes)
backup = archive.create_backup()
author.sync_with(archive)
author.kill()
tablet.sync_with(archive, relay=False)
archive.restore_backup(backup)
tablet.commit_operations(build_set(board_x, "1", title="edited"))
tablet.sync_with(archive, relay=False)
(missing,) = archive.get_status()["missing"]
fleet.request_write_off(missing["first"], archive)
sync_through(archive, tablet)
titles = [sorted(item["fields"]["title"] for item in archive.read_items(board).values()) for board in boards]
check_condition(titles == [["first"], ["edited"], [], []], f"the boards show {titles}")
