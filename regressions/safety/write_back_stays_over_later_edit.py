"""Expected: a device's edit beats its own earlier edit (G7), or the retry stays whole.
Once: a late concurrent edit makes an undone retry unsafe to undo, so the archive never corrects its
write-back.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_create(board, "task"))
tablet, mate, remote = (add_holder(fleet, name, archive, board) for name in ("tablet", "mate", "remote"))
remote.send_request("PUT", "/v1/clock", {"offset_s": 0 if IS_CONTROL else 60})
remote.commit_operations(build_create(board, "other"))
sync_through(archive, remote, tablet)
backup = tablet.create_backup()
request = build_set(board, "task", status="open", crew="first")
tablet.commit_operations(request, request_id="open")
sync_through(archive, tablet, mate)
set_persistent_clocks(fleet, 600)
mate.commit_operations(build_set(board, "task", status="started"))
remote.commit_operations(build_set(board, "task", crew="second"))
sync_through(archive, mate)
set_persistent_clocks(fleet, 1200)
mate.commit_operations(build_set(board, "task", status="done"))
set_persistent_clocks(fleet, 1800)
tablet.restore_backup(backup)
tablet.commit_operations(request, request_id="open")
sync_through(archive, tablet, round_count=5)
set_persistent_clocks(fleet, 2400)
sync_through(archive, remote, mate, tablet, round_count=5)
fields = [node.read_items(board)["task"]["fields"] for node in fleet.nodes]
allowed = [{"status": "done", "crew": "second"}, request["fields"]]
check_condition(all(value in allowed for value in fields), f"the devices show {fields}, expected one of {allowed}")
