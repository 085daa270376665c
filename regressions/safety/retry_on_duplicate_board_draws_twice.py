"""Expected: a client that repeats its requests after a restore draws once (A5). It creates a board, and then moves a
task to the returned id and draws 3. The retry gets another id, so its transaction is no copy of the first. In the
control the first commits return before the retries.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_draw, build_move, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source = archive.create_board()
archive.commit_operations(build_supply(source), build_create(source, "task"))
tablet = add_holder(fleet, "tablet", archive, source)


def send_requests():
    board = tablet.send_request("POST", "/v1/boards", {"name": "Division C", "request_id": "create"})["id"]
    tablet.commit_operations(build_move(source, "task", board), build_draw(source, 3), request_id="move")


backup = tablet.create_backup()
send_requests()
complete_meeting(tablet, archive)
tablet.restore_backup(backup)
if IS_CONTROL:
    complete_meeting(tablet, archive)
send_requests()
sync_through(archive, tablet)
count = read_count(archive, source)
check_condition(count == 37, f"after one draw of 3 from 40 the archive shows {count}")
