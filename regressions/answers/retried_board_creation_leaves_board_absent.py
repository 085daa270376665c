"""Expected: after `POST /v1/boards` has returned an id, the board is stored or joining (api.md, repeated-requests.md).
In the faulty release a restored tablet to which the first attempt has returned answers with the id and never joins, so
it refuses the client's next write for good. The control repeats the request before the meeting.
"""

from support.api import find_board_info
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_through
from support.operations import build_create

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
backup = tablet.create_backup()
request = {"name": "Division B", "request_id": "create-1"}
tablet.send_request("POST", "/v1/boards", request)
complete_meeting(tablet, archive)
tablet.restore_backup(backup)
if not IS_CONTROL:
    complete_meeting(tablet, archive)
board = tablet.send_request("POST", "/v1/boards", request)["id"]
sync_through(archive, tablet)
check_condition(
    tablet.attempt_commit(build_create(board, "task")) is not None,
    f"three meetings after its creation, the board is {find_board_info(tablet, board)['state']} and refuses a write",
)
