"""Expected: an archive undoes a retry of a tablet whose clock is right (A5, G7,
docs/guide/deployment.md#backup-and-restore). 0.4.0: another device's write from a fast clock, to another item, makes
the retry stay. The later edit is lost."""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board, other_board = archive.create_board(), archive.create_board()
archive.commit_operations(build_create(board, "task"))
tablet, mate, fast = (add_holder(fleet, name, archive, board, other_board) for name in ("tablet", "mate", "fast"))
fast.send_request("PUT", "/v1/clock", {"offset_s": 0 if IS_CONTROL else 60})
fast.commit_operations(build_create(other_board, "other"))
sync_through(archive, fast, tablet)
backup = tablet.create_backup()
tablet.commit_operations(build_set(board, "task", status="open"), request_id="open")
sync_through(archive, tablet, mate)
set_persistent_clocks(fleet, 3600)
mate.commit_operations(build_set(board, "task", status="done"))
sync_through(archive, mate)
set_persistent_clocks(fleet, 7200)
tablet.restore_backup(backup)
tablet.commit_operations(build_set(board, "task", status="open"), request_id="open")
sync_through(archive, tablet, mate, fast, round_count=5)
statuses = [node.read_items(board)["task"]["fields"]["status"] for node in fleet.nodes]
check_condition(statuses == ["done"] * 4, f"the devices show {statuses}, expected 'done'")
