"""Expected: a full tablet that gets 256 KiB accepts a small commit, also after it has refused a large one.
0.5.0: the write-ahead log takes all space, and can then never be copied. No checkpoint runs for 5 s after a failed one,
and the frames of a refused write stay in the file.
"""

import contextlib

from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.operations import build_large_task
from support.volumes import Volume, commit_until_full

ROUND_COUNT = 8

volume = Volume(Fleet(), "tablet", size_mib=64)
tablet = volume.node
board = tablet.create_board()
volume.fill_space()
for round_index in range(ROUND_COUNT):
    volume.shrink_filler(3 << 20)
    if not IS_CONTROL:
        commit_until_full(tablet, board, f"photo-{round_index}")
    volume.shrink_filler(256 << 10)
    with contextlib.suppress(ApiError):
        tablet.commit_operations(*(build_large_task(board, f"map-{round_index}-{i}", 200_000) for i in range(4)))
    try:
        tablet.commit_operations(build_large_task(board, f"note-{round_index}", 10_000))
    except ApiError as error:
        check_condition(False, f"in round {round_index}, a note of 10 kB with 256 KiB of new space fails with {error}")
