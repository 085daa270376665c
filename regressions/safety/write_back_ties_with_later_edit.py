"""Expected: an edit that causally follows a retried request also beats its write-back (G7, B1,
docs/guide/deployment.md). An earlier fix: the write-back has the successor of the retry's stamp. So has the next edit
in the same second, and after a write from a fast clock the next edit of any device whose clock is behind. The greater
value wins that tie, so the value that the retry had overwritten returns on every device, and the latest edit is lost.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_set
from support.restored_tablet import discard_request_ids

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_create(board, "task"))
tablet, mate = (add_holder(fleet, name, archive, board) for name in ("tablet", "mate"))

backup = tablet.create_backup()
tablet.commit_operations(build_set(board, "task", status="open"), request_id="open")
complete_meeting(tablet, archive)
# An uplink carries archived transactions trimmed.
complete_meeting(mate, archive, metered=True)
mate.send_request("PUT", "/v1/clock", {"offset_s": 0 if IS_CONTROL else DAY_S})
mate.commit_operations(build_set(board, "task", status="started"))
set_persistent_clocks(fleet, 600)
discard_request_ids(mate)
tablet.restore_backup(backup)
sync_through(mate, tablet)
tablet.commit_operations(build_set(board, "task", status="open"), request_id="open")
complete_meeting(mate, tablet)
assert mate.read_items(board)["task"]["fields"] == {"status": "open"}
# The mate's corrected clock is one minute behind the tablet's.
mate.send_request("PUT", "/v1/clock", {"offset_s": 540})
mate.commit_operations(build_set(board, "task", status="done"))
sync_through(archive, tablet, mate)
statuses = [node.read_items(board)["task"]["fields"]["status"] for node in fleet.nodes]
check_condition(statuses == ["done"] * 3, f"the devices show {statuses}, expected the last edit's value 'done'")
