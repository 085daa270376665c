"""Expected: archived edits reach a tablet through two live local sessions, archive to relay to tablet (Saved).
Without the fix: above 64 writing devices, the relay asks the archive for a neighbor's board only once in a session.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards
from support.operations import build_draw, build_supply
from support.testbed import wait_until

# A live session pushes at most 64 entries, and announces a larger change.
BATCH_COUNT, EDIT_COUNT, TIMEOUT_S = 3, 100, 45

fleet = Fleet()
archive, dispatcher = fleet.add_node("archive", is_archive=True), fleet.add_node("dispatcher")
for index in range(50 if IS_CONTROL else 65):
    writer = fleet.add_node(f"writer-{index}")
    writer.commit_operations(build_supply(writer.create_board()))
    sync_own_boards(writer, archive)
    writer.kill()
board, relay_board = dispatcher.create_board(), dispatcher.create_board("relay")
dispatcher.commit_operations(build_supply(board, count=0), build_supply(relay_board))
complete_meeting(dispatcher, archive)
tablet, relay = add_holder(fleet, "tablet", archive, board), add_holder(fleet, "relay", archive, relay_board)
complete_meeting(tablet, relay, live=True, local=True)
complete_meeting(relay, archive, live=True, local=True)


def count_shown_edits():
    return -tablet.read_items(board)["hose"]["counters"]["count"]


for expected_count in range(EDIT_COUNT, BATCH_COUNT * EDIT_COUNT + 1, EDIT_COUNT):
    for _ in range(EDIT_COUNT):
        dispatcher.commit_operations(build_draw(board, 1))
    sync_own_boards(dispatcher, archive)
    wait_until(lambda expected_count=expected_count: count_shown_edits() == expected_count, TIMEOUT_S)
    shown_count = count_shown_edits()
    check_condition(
        shown_count == expected_count,
        f"the tablet shows {shown_count} of {expected_count} archived edits after {TIMEOUT_S} s of live sessions",
    )
