"""Expected: a relay with short uplink meetings downloads each snapshot that a stale tablet needs about once (R10).
The faulty build repeats downloads if the tablet has outdated snapshots of joining boards, and it stays stale.
In the control the tablet has no snapshots of those boards.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, add_tablet_without_history, complete_meeting, sync_in_window, sync_own_boards
from support.operations import build_create, build_draw, build_random_text, build_supply

# The snapshots of all seven boards take five windows.
BOARD_COUNT, WINDOW_BYTES, ROUND_TRIP_COUNT = 7, 60_000, 8

fleet = Fleet()
archive, depot = fleet.add_node("archive", is_archive=True), fleet.add_node("depot")
boards = crew_board, *joined_boards = sorted((depot.create_board() for _ in range(BOARD_COUNT)), reverse=True)


def archive_draws() -> None:
    depot.commit_operations(*(build_draw(board, 1) for board in boards))
    complete_meeting(depot, archive)


depot.commit_operations(*map(build_supply, boards))
for board in boards:
    for index in range(5):
        note = build_random_text(10_000, f"{board}-{index}")
        depot.commit_operations(build_create(board, f"task-{index}", {"note": note}))
complete_meeting(depot, archive)
old_holder = add_tablet_without_history(fleet, "old-holder", archive, *joined_boards)
archive_draws()
archive.send_request("POST", "/v1/compact")
tablet = add_tablet_without_history(fleet, "tablet", archive, crew_board)
tablet.change_replica_set(join=joined_boards)
if not IS_CONTROL:
    sync_own_boards(tablet, old_holder)

archive_draws()
archive.send_request("POST", "/v1/compact")
relay = add_holder(fleet, "relay", archive, options=("--relay-budget", "2MB"))
set_clocks_and_wait(fleet, 5 * DAY_S)
complete_meeting(tablet, relay)
assert tablet.get_status()["needs_snapshots"]

uplink_bytes = 0
for round_index in range(1, ROUND_TRIP_COUNT + 1):
    archive_draws()
    complete_meeting(tablet, relay)
    uplink_bytes += sync_in_window(relay, archive, WINDOW_BYTES)["bytes_received"]
    complete_meeting(tablet, relay)
    if not (is_stale := tablet.get_status()["needs_snapshots"]):
        break
    set_clocks(fleet, 5 * DAY_S + 600 * round_index)
fleet.close()
check_condition(not is_stale, f"the tablet is stale after {round_index} round trips and {uplink_bytes} uplink bytes")
