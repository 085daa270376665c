"""Expected: a move and an edit that are made after a restored tablet's retry stay, since no user moves the task or
writes that field later (B1, G8, I8). An earlier fix: after a write from a fast clock all stamps of the task are in one
second, so the write-back moves the task although it has been edited since. It follows the stamp of that unrelated edit,
and beats the later move and edit.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move, build_set
from support.restored_tablet import discard_request_ids

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = {name: archive.create_board(name) for name in ("open", "started", "done")}
author = add_holder(fleet, "author", archive, boards["open"])
author.send_request("PUT", "/v1/clock", {"offset_s": 0 if IS_CONTROL else 7200})
author.commit_operations(build_create(boards["open"], "task", {"status": "open"}))
complete_meeting(author, archive)
author.kill()
tablet, mate = (add_holder(fleet, name, archive, *boards.values()) for name in ("tablet", "mate"))


def build_transition(source, target):
    return [build_set(boards[source], "task", status=target), build_move(boards[source], "task", boards[target])]


backup = tablet.create_backup()
tablet.commit_operations(*build_transition("open", "started"), request_id="start")
complete_meeting(tablet, archive)
# An uplink carries archived transactions trimmed.
complete_meeting(mate, archive, metered=True)
set_persistent_clocks(fleet, 300)
mate.commit_operations(*build_transition("started", "open"))
set_persistent_clocks(fleet, 600)
discard_request_ids(mate)
tablet.restore_backup(backup)
sync_through(mate, tablet)
tablet.commit_operations(*build_transition("open", "started"), request_id="start")
set_persistent_clocks(fleet, 1200)
mate.commit_operations(*build_transition("open", "done"))
set_persistent_clocks(fleet, 1800)
tablet.commit_operations(build_set(boards["started"], "task", note="steep"))
sync_through(archive, tablet, mate)
outcomes = {
    (name, item["fields"]["status"])
    for node in (archive, tablet, mate)
    for name, board in boards.items()
    for item in node.read_items(board).values()
}
check_condition(outcomes == {("done", "done")}, f"expected the board and the status 'done', got {outcomes}")
