"""Expected: each round trip of a courier brings a refilling archive as many lost entries as its budget holds (B2, G12,
R2).
0.4.0: the courier leaves the archive with the request from before its upload. It keeps the delivered entries for that
request, and so has no room for the next ones: every second round trip brings nothing.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_large_task

TASK_COUNT = 350
# One round trip brings the request, and four of 1 MB bring the 3.5 MB.
ROUND_TRIP_COUNT = 6

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
empty_backup = archive.create_backup()
courier = fleet.add_node("courier", "--relay-budget", "1MB")
courier.create_board()
board = tablet.create_board()
for index in range(TASK_COUNT):
    tablet.commit_operations(build_large_task(board, f"task-{index}", 10_000))
complete_meeting(tablet, archive)
complete_meeting(courier, archive, metered=True)
archive.restore_backup(empty_backup)

missing_counts = []
for round_trip_index in range(ROUND_TRIP_COUNT):
    set_clocks_and_wait(fleet, round_trip_index * 3_600)
    complete_meeting(courier, tablet)
    # The control's second meeting brings only the current request.
    for _ in range(2 if IS_CONTROL else 1):
        complete_meeting(courier, archive, metered=True)
    missing_counts.append(archive.get_status()["missing_count"])
assert missing_counts[0] > 0, missing_counts
check_condition(missing_counts[-1] == 0, f"missing_count after each round trip: {missing_counts}")
