"""Expected: a damaged tablet without any space reads its joined board, answers a repeated request and uploads its saved
edit. It refuses a write that does not fit with `storage_full`, and accepts one once space is freed
(S11, S16, S17, B6).
An earlier fix: the tablet does not start.
"""

import signal

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
from support.fleet import ApiError, Fleet
from support.meetings import complete_join, complete_meeting
from support.operations import build_draw, build_large_task, build_supply
from support.volumes import Volume

# Their log entries alone would exceed the space that a rebuild can have reserved.
MAX_DRAW_COUNT = 100_000


def try_commit(*operations):
    """Returns whether `tablet` has acknowledged `operations`. Any refusal must be `storage_full`."""
    try:
        tablet.commit_operations(*operations)
    except ApiError as error:
        assert "storage_full" in str(error), error
        return False
    return True


fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=32)
tablet, mate = volume.node, fleet.add_node("mate")
board = mate.create_board()
mate.commit_operations(build_supply(board, "hose", 40), build_large_task(board, "large", 200_000))
complete_join(tablet, mate, board)
volume.fill_space()
operations = [build_draw(board, 1), build_large_task(board, "task", 20_000)]
first_id = tablet.commit_operations(*operations, request_id="draw")
tablet.kill(signal.SIGTERM)
damage_state_row(tablet)
if IS_CONTROL:
    volume.free_space()
else:
    volume.fill_space()
for _ in range(2):
    try:
        tablet.kill()
        tablet.start()
    except ValueError:
        check_condition(False, "the tablet has exited without its ready line")
assert read_count(tablet, board) == 39
assert tablet.commit_operations(*operations, request_id="draw") == first_id
mate.sync_with(tablet)
assert read_count(mate, board) == 39
expected_count = 37
if not IS_CONTROL:
    # Deleting the damaged store frees space, in which a new one can fit.
    volume.fill_space()
    tasks = [build_large_task(board, f"refused-{index}", 200_000) for index in range(4)]
    is_saved = try_commit(build_draw(board, 100), *tasks)
    check_condition(not is_saved, "a write without any space is acknowledged")
    draw_count = 0
    while try_commit(build_draw(board, 1)):
        draw_count += 1
        check_condition(draw_count < MAX_DRAW_COUNT, f"{draw_count} draws without any space are acknowledged")
    print("acknowledged draws:", draw_count)
    expected_count -= draw_count
    tablet.kill()
    count = read_count(tablet.start(), board)
    check_condition(count == 39 - draw_count, f"the count is {count} after {draw_count} acknowledged draws from 39")
    volume.free_space()
tablet.commit_operations(build_draw(board, 2))
tablet.kill()
complete_meeting(tablet.start(), mate)
counts = [read_count(node, board) for node in (tablet, mate)]
check_condition(counts == [expected_count] * 2, f"expected the count {expected_count} twice, got {counts}")
