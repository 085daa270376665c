"""Expected: after a sync with `names`, a tablet can follow a crew's board that has been reopened.
A faulty build got only the labels of renamed boards, and refused with `board_closed`.
"""

from support.api import update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import complete_meeting

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
crew_board = archive.create_board("crew")
update_board(archive, crew_board, closed=not IS_CONTROL)
complete_meeting(tablet, archive, relay=False, names=True)
update_board(archive, crew_board, closed=False)
complete_meeting(tablet, archive, relay=False, names=True)
try:
    tablet.send_request("PATCH", "/v1/assignments", {"follow": [crew_board]})
except ApiError as error:
    check_condition(False, f"following is refused: {error}")
complete_meeting(tablet, archive, relay=False)
check_condition(crew_board in tablet.read_snapshot()["boards"], "the tablet lacks the crew's board")
