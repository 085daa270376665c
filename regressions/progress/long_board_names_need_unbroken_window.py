"""Expected: no frame needs one unbroken window, so meetings of 30 kB finish a join and carry board names (R4, B12).
In 0.6.0 the names of many empty boards share one frame that does not resume, both with their snapshots and in the
directory. In the control the names are short.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import sync_in_window
from support.operations import build_random_text

BOARD_COUNT, NAME_LENGTH, WINDOW_BYTES, WINDOW_COUNT = 300, 10 if IS_CONTROL else 250, 30_000, 20

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
boards = [archive.create_board(build_random_text(NAME_LENGTH, index)) for index in range(2 * BOARD_COUNT)]
tablet.change_replica_set(join=boards[:BOARD_COUNT])

any(sync_in_window(tablet, archive, WINDOW_BYTES)["complete"] for _ in range(WINDOW_COUNT))
active_count = tablet.get_status()["active_board_count"]
name_count = sum(bool(board["name"]) for board in tablet.send_request("GET", "/v1/boards")["boards"])
check_condition(
    (active_count, name_count) == (BOARD_COUNT, len(boards)),
    f"after {WINDOW_COUNT} windows of {WINDOW_BYTES} B the tablet has {active_count} of {BOARD_COUNT} boards "
    f"and {name_count} of {len(boards)} names",
)
