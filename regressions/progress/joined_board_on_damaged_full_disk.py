"""Expected: a damaged tablet without any space reads its joined board, answers a repeated request and uploads its saved
edit. It refuses a new write with `storage_full`, and accepts it once space is freed (S11, S16, S17, B6).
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
if not IS_CONTROL:
    try:
        tablet.commit_operations(build_draw(board, 100))
        check_condition(False, "a write without any space is acknowledged")
    except ApiError as error:
        assert "storage_full" in str(error), error
    volume.free_space()
tablet.commit_operations(build_draw(board, 2))
tablet.kill()
complete_meeting(tablet.start(), mate)
counts = [read_count(node, board) for node in (tablet, mate)]
check_condition(counts == [37, 37], f"expected the counts [37, 37], got {counts}")
