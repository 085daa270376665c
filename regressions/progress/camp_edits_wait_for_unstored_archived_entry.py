"""Expected: a tablet that arrives at a camp in an outage shows the camp's edits, since it lacks nothing on its boards.
They follow one archived entry on a board that the tablet never stores. A gateway of release 0.7.0 had that entry only
trimmed, so it could not prove that the tablet's other boards were unchanged, and the tablet held back every edit.
In the control the gateway has downloaded as a courier.
"""

import os

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create

EDIT_COUNT = int(os.environ.get("EDIT_COUNT", "100"))
# A response names up to 256 omitted boards, which would give the gateway coverage of all others.
REMOTE_BOARD_COUNT = 300

fleet = Fleet()
archive, dispatcher = fleet.add_node("archive", is_archive=True), fleet.add_node("dispatcher")
boards = camp_board, unstored_board = [dispatcher.create_board(name) for name in ("camp", "unstored")]
# No device of the camp stores these boards, which are most of the newcomer's.
home_boards = [archive.create_board(f"home-{index}") for index in range(20)]
dispatcher.commit_operations(*(build_create(board, "first") for board in boards))
complete_meeting(dispatcher, archive)
resident, gateway = add_holder(fleet, "resident", archive, camp_board, unstored_board), fleet.add_node("gateway")


def refresh_camp():
    for _ in range(2):
        complete_meeting(resident, gateway, local=True)
        complete_meeting(gateway, archive, metered=True, courier=IS_CONTROL)
    complete_meeting(resident, gateway, local=True)


refresh_camp()
newcomer = add_holder(fleet, "newcomer", archive, camp_board, *home_boards)
newcomer.commit_operations(build_create(home_boards[0], "note"))
complete_meeting(newcomer, archive)
for index in range(REMOTE_BOARD_COUNT):
    dispatcher.commit_operations(build_create(dispatcher.create_board(f"remote-{index}"), "first"))
dispatcher.commit_operations(build_create(unstored_board, "second"))
complete_meeting(dispatcher, archive)
refresh_camp()
assert "second" in resident.read_items(unstored_board)
archive.kill()

for index in range(EDIT_COUNT):
    resident.commit_operations(build_create(camp_board, f"order-{index}"))
for node in (resident, newcomer) * 3:
    complete_meeting(node, gateway, local=True)
complete_meeting(newcomer, resident, local=True)
shown_count = len(newcomer.read_items(camp_board)) - 1
held_back_count = newcomer.get_status()["held_back_count"]
check_condition(
    shown_count == EDIT_COUNT,
    f"the newcomer shows {shown_count} of {EDIT_COUNT} edits, with held_back_count {held_back_count}",
)
