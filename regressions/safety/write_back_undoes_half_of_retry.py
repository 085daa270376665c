"""Expected: of two transactions that each set a task's status and move it to the board of that name, one shows whole
(B3, A5).
An earlier fix: after an edit of an unrelated field, the write-back undoes the `set` of a repeated request and keeps its
`move`. Every device then shows a board and a status that no transaction has written together.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move, build_set
from support.restored_tablet import discard_request_ids

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = {name: archive.create_board(name) for name in ("open", "started")}
archive.commit_operations(build_create(boards["open"], "task", {"status": "open"}))
tablet, mate = (add_holder(fleet, name, archive, *boards.values()) for name in ("tablet", "mate"))


def build_transition(source, target):
    return [build_set(boards[source], "task", status=target), build_move(boards[source], "task", boards[target])]


backup = tablet.create_backup()
tablet.commit_operations(*build_transition("open", "started"), request_id="start")
complete_meeting(tablet, archive)
# An uplink carries archived transactions trimmed.
complete_meeting(mate, archive, metered=True)
mate.commit_operations(*build_transition("started", "open"))
set_persistent_clocks(fleet, 600)
discard_request_ids(mate)
tablet.restore_backup(backup)
sync_through(mate, tablet)
tablet.commit_operations(*build_transition("open", "started"), request_id="start")
set_persistent_clocks(fleet, 1200)
if not IS_CONTROL:
    tablet.commit_operations(build_set(boards["started"], "task", note="steep"))
sync_through(archive, tablet, mate)
outcomes = {
    (name, item["fields"]["status"])
    for node in fleet.nodes
    for name, board in boards.items()
    for item in node.read_items(board).values()
}
is_whole = outcomes in ({("open", "open")}, {("started", "started")})
check_condition(is_whole, f"expected a status equal to the name of the board, got {outcomes}")
