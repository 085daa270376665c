"""Expected: a move and an edit that are made after a restored tablet's retry stay, since no user moves the task or
writes that field later (B1, G8, I8).
Without the fix: a write-back that moves follows the stamps of all fields. After an edit of an unrelated field, it
beats the later edit with an older value. The tablet does not store the destination of that edit, so it never corrects
that.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = {name: archive.create_board(name) for name in ("open", "started", "blocked", "done")}
archive.commit_operations(build_create(boards["open"], "task", {"status": "open"}))
tablet = add_holder(fleet, "tablet", archive, boards["open"], boards["started"], boards["blocked"])
mate = add_holder(fleet, "mate", archive, *boards.values())


def build_transition(source, target):
    return [build_set(boards[source], "task", status=target), build_move(boards[source], "task", boards[target])]


backup = tablet.create_backup()
tablet.commit_operations(*build_transition("open", "started"), request_id="start")
sync_through(archive, tablet, mate)
mate.commit_operations(*build_transition("started", "blocked"))
sync_through(archive, mate)
set_persistent_clocks(fleet, 600)
tablet.restore_backup(backup)
tablet.commit_operations(*build_transition("open", "started"), request_id="start")
set_persistent_clocks(fleet, 1200)
mate.commit_operations(*build_transition("blocked", "done"))
set_persistent_clocks(fleet, 1800)
if not IS_CONTROL:
    tablet.commit_operations(build_set(boards["started"], "task", note="steep"))
sync_through(archive, tablet)
sync_through(archive, mate, tablet)
outcomes = {
    (name, item["fields"]["status"])
    for node in (archive, mate)
    for name, board in boards.items()
    for item in node.read_items(board).values()
}
check_condition(outcomes == {("done", "done")}, f"expected the board and the status 'done', got {outcomes}")
