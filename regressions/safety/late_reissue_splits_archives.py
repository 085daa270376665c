"""Expected: two archives agree on an edit of a task of 0.3.0 with a namesake, after its move has been reissued (O11).
Open: the archive that wrote the move off has made the edit an item of its own, and the other has given it to the task.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards, sync_through
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release

use_previous_release()
fleet = Fleet()
archive, remote = (fleet.add_node(name, is_archive=True) for name in ("archive", "remote"))
source, other, target = boards = [archive.create_board() for _ in range(3)]
archive.commit_operations(build_create(source, "1", {"title": "first"}))
archive.commit_operations(build_create(other, "1", {"title": "second"}))
author = add_holder(fleet, "author", archive, source, target)
tablet = fleet.add_node("tablet", "--relay-budget", "0")
tablet.change_replica_set(join=[target])
sync_own_boards(tablet, archive)
complete_meeting(remote, archive)
move_id = author.commit_operations(build_move(source, "1", target))
complete_meeting(author, remote)
author.kill()
sync_own_boards(tablet, remote)
tablet.commit_operations(build_set(target, "1", status="done"))
sync_own_boards(tablet, remote)
upgrade_nodes(archive, remote, tablet)
if not IS_CONTROL:
    tablet.sync_with(archive)
    fleet.request_write_off(move_id, archive)
    tablet.sync_with(archive)
sync_through(archive, remote, tablet)
shown = [[node.read_items(board) for board in boards] for node in (archive, remote)]
expected = [{}, {"1": {"fields": {"title": "second"}, "counters": {}}}]
expected.append({"1": {"fields": {"title": "first", "status": "done"}, "counters": {}}})
check_condition(shown == [expected] * 2, f"the archives show {shown}")
