"""Expected: no large set needs one unbroken window, so one small edit arrives in short windows (R4, B2, B9).
0.4.0: each request follows the ids of all boards whose names the tablet has learned since its baseline, and that set
never resumes.
"""

from concurrent.futures import ThreadPoolExecutor

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import sync_in_window
from support.proxies import SatelliteProxy

CREATOR_COUNT, RUN_COUNT, WINDOW_BYTES, WINDOW_COUNT = 4, 1_000, 12_000, 10

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")


def create_boards(creator):
    """Creates one board in each run, as the tablets of a fleet do over a season."""
    for index in range(RUN_COUNT):
        creator.create_board(f"{creator.name} {index}")
        creator.kill()
        creator.start()
    assert creator.sync_with(archive)["complete"]


with ThreadPoolExecutor(CREATOR_COUNT) as executor:
    list(executor.map(create_boards, [fleet.add_node(f"creator-{index}") for index in range(CREATOR_COUNT)]))
board = archive.create_board()
tablet.change_replica_set(join=[board])
# In the control the tablet does not learn the other boards' names.
assert tablet.sync_with(archive, relay=not IS_CONTROL)["complete"]

archive.commit_operations({"op": "create", "board": board, "item": "evacuate", "fields": {"title": "Leave the ridge"}})
for window_index in range(WINDOW_COUNT):  # noqa: B007 (`summary` reads the last value)
    sent_bytes = sync_in_window(tablet, archive, WINDOW_BYTES, SatelliteProxy)["bytes_sent"]
    is_delivered = "evacuate" in tablet.read_items(board)
    if is_delivered:
        break
fleet.close()
summary = (
    f"after {window_index + 1} windows of {WINDOW_BYTES} B is_delivered={is_delivered}; "
    f"the tablet wrote {sent_bytes} B in the last"
)
print(summary)
check_condition(is_delivered, summary)
