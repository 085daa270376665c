"""Expected: the write-back of a retried `move` also returns a task of 0.3.0 to the board of a later move (A5).
Once: a retry that has moved or deleted an item without a birth is not written back.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move
from support.restored_tablet import discard_request_ids
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = first, second = [archive.create_board(name) for name in ("first", "second")]
archive.commit_operations(build_create(first, "task"))
upgrade_nodes(archive)
tablet, mate = (add_holder(fleet, name, archive, *boards) for name in ("tablet", "mate"))
backup = tablet.create_backup()
tablet.commit_operations(build_move(first, "task", second), request_id="move")
complete_meeting(tablet, archive)
# An uplink carries archived transactions trimmed.
complete_meeting(mate, archive, metered=True)
mate.commit_operations(build_move(second, "task", first))
set_persistent_clocks(fleet, 600)
discard_request_ids(mate)
tablet.restore_backup(backup)
sync_through(mate, tablet)
tablet.commit_operations(build_move(first, "task", second), request_id="move")
sync_through(archive, tablet, mate)
shown = [list(archive.read_items(board)) for board in boards]
check_condition(shown == [["task"], []], f"the boards show {shown}, expected the task on the first")
