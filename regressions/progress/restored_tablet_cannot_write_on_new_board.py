"""Expected: a restored tablet can create a board and write on it without an archive (B6, G6).
In the faulty build each new `request_id` gives a `joining` board once the tablet has caught up, at a crew mate, past an
own transaction that the mate does not have whole. The control restores no backup.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
division, cache = archive.create_board("Division A"), archive.create_board("Cache")
tablet, mate = add_holder(fleet, "tablet", archive, division, cache), add_holder(fleet, "mate", archive, division)
backup = tablet.create_backup()
tablet.commit_operations(build_create(cache, "order"))
tablet.commit_operations(build_create(division, "task"))
complete_meeting(tablet, archive, metered=True)
complete_meeting(mate, archive, metered=True, relay=False)

# The archive is out of reach from here on.
if not IS_CONTROL:
    tablet.restore_backup(backup)
tablet.change_replica_set(leave=[cache])
complete_meeting(tablet, mate)
board = tablet.send_request("POST", "/v1/boards", {"name": "Spot fire", "request_id": "never-used"})["id"]
for _ in range(4):
    complete_meeting(tablet, mate)
check_condition(tablet.attempt_commit(build_create(board, "scout")), "the tablet cannot write on its new board")
