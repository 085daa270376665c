"""Expected: archived edits reach a leader's crew mate through live sessions, also after an archive's compact (Saved).
Without the fix: the leader's cut is below the compacted one, and the mate's later edits do not arrive.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards
from support.operations import build_draw, build_supply
from support.testbed import wait_until

# About half of the rounds stall, so the case has ten.
ROUND_COUNT, EDIT_COUNT, TIMEOUT_S = 10, 100, 45

fleet = Fleet()
archive, dispatcher = fleet.add_node("archive", is_archive=True), fleet.add_node("dispatcher")
board, leader_board, other_board = (dispatcher.create_board(name) for name in ("mate", "leader", "other"))
dispatcher.commit_operations(build_supply(board, count=0), build_supply(leader_board), build_supply(other_board))
complete_meeting(dispatcher, archive)
mate, leader = add_holder(fleet, "mate", archive, board), add_holder(fleet, "leader", archive, leader_board)
complete_meeting(mate, leader, live=True, local=True)
complete_meeting(leader, archive, live=True, metered=True)


def count_shown_edits():
    return -mate.read_items(board)["hose"]["counters"]["count"]


for expected_count in range(EDIT_COUNT, ROUND_COUNT * EDIT_COUNT + 1, EDIT_COUNT):
    # The uplink does not carry this edit, so the leader's cut lacks it at the compaction.
    dispatcher.commit_operations(build_draw(other_board, 1))
    sync_own_boards(dispatcher, archive)
    if not IS_CONTROL:
        archive.send_request("POST", "/v1/compact")
    for _ in range(EDIT_COUNT):
        dispatcher.commit_operations(build_draw(board, 1))
    sync_own_boards(dispatcher, archive)
    wait_until(lambda expected_count=expected_count: count_shown_edits() == expected_count, TIMEOUT_S)
    shown_count = count_shown_edits()
    check_condition(
        shown_count == expected_count,
        f"the mate shows {shown_count} of {expected_count} archived edits after {TIMEOUT_S} s of live sessions; "
        f"needs_snapshots is {mate.get_status()['needs_snapshots']}",
    )
