"""Expected: a relay whose budget fills with other history still passes on its neighbor's archived edits (Saved).
Without the fix: on a live local link it asks only for the latest history that fits, and not for the neighbor's board.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards
from support.operations import build_draw, build_random_text, build_set, build_supply
from support.testbed import wait_until

# Each batch has 300 kB on the other board, and 4 kB on the tablet's. A live session pushes at most 64 entries.
RELAY_BUDGET_BYTES = 100_000_000 if IS_CONTROL else 1_000_000
BATCH_COUNT, EDIT_COUNT, NOTE_LENGTH, TIMEOUT_S = 10, 100, 3_000, 45

fleet = Fleet()
archive, dispatcher = fleet.add_node("archive", is_archive=True), fleet.add_node("dispatcher")
board, relay_board, other_board = (dispatcher.create_board(name) for name in ("tablet", "relay", "other"))
dispatcher.commit_operations(build_supply(board, count=0), build_supply(relay_board), build_supply(other_board))
complete_meeting(dispatcher, archive)
tablet = add_holder(fleet, "tablet", archive, board)
relay = add_holder(fleet, "relay", archive, relay_board, options=("--relay-budget", str(RELAY_BUDGET_BYTES)))
complete_meeting(tablet, relay, live=True, local=True)
complete_meeting(relay, archive, live=True, local=True)


def count_shown_edits():
    return -tablet.read_items(board)["hose"]["counters"]["count"]


for expected_count in range(EDIT_COUNT, BATCH_COUNT * EDIT_COUNT + 1, EDIT_COUNT):
    for _ in range(EDIT_COUNT):
        dispatcher.commit_operations(build_draw(board, 1))
    for index in range(EDIT_COUNT):
        note = build_random_text(NOTE_LENGTH, expected_count + index)
        dispatcher.commit_operations(build_set(other_board, "hose", note=note))
    sync_own_boards(dispatcher, archive)
    wait_until(lambda expected_count=expected_count: count_shown_edits() == expected_count, TIMEOUT_S)
    shown_count = count_shown_edits()
    check_condition(
        shown_count == expected_count,
        f"the tablet shows {shown_count} of {expected_count} archived edits after {TIMEOUT_S} s of live sessions; "
        f"the relay holds {relay.get_status()['relay_bytes']} of {RELAY_BUDGET_BYTES} bytes",
    )
