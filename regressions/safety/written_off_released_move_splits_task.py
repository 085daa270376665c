"""Expected: an edit of a provisional task reaches it after the write-off of its move, which 0.3.0 wrote (O11, I15).
Without the fix: the archive assumes a written-off create, and makes the edit a second item.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards, sync_through
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, target = boards = [archive.create_board() for _ in range(2)]
archive.commit_operations(build_create(source, "task", {"title": "Line"}))
author, tablet = add_holder(fleet, "author", archive, *boards), fleet.add_node("tablet", "--relay-budget", "0")
tablet.change_replica_set(join=[target])
sync_own_boards(tablet, archive)
backup = archive.create_backup()
other = author.create_board("other")
move_id = author.commit_operations(build_move(source, "task", target), build_create(other, "note"))
complete_meeting(author, archive)
author.kill()
sync_own_boards(tablet, archive)
upgrade_nodes(tablet)
archive.restore_backup(backup)
tablet.commit_operations(build_set(target, "task", status="done"))
tablet.sync_with(archive)
fleet.request_write_off(move_id, archive)
sync_through(archive, tablet)
shown = [item["fields"] for board in boards for item in archive.read_items(board).values()]
check_condition(shown == [{"title": "Line", "status": "done"}], f"the archive shows {shown}")
