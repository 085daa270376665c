"""Expected: on a full disk a write fails with `storage_full` only if it does not fit (S16, B6).
0.4.0: small writes fail whenever they share a sync with another client's write that does not fit.
"""

import threading

from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.operations import build_draw, build_large_task, build_supply
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=32)
tablet, board = volume.node, volume.node.create_board()
tablet.commit_operations(build_supply(board, count=1000))
volume.fill_space()
while not tablet.get_status()["disk"]["is_full"]:
    tablet.commit_operations(build_draw(board, 1))
volume.fill_space(free_bytes=600_000)


def get_commit_error(*operations):
    try:
        tablet.commit_operations(*operations)
    except ApiError as error:
        return error.code


def repeat_large_write():
    while not is_finished.is_set():
        get_commit_error(*photos)


photos = [build_large_task(board, f"photo-{index}", 250_000) for index in range(4)]
assert get_commit_error(*photos) == "storage_full"
is_finished = threading.Event()
threads = [threading.Thread(target=repeat_large_write) for _ in range(0 if IS_CONTROL else 4)]
for thread in threads:
    thread.start()
errors = [error for _ in range(15) if (error := get_commit_error(build_draw(board, 1)))]
is_finished.set()
for thread in threads:
    thread.join()
assert get_commit_error(build_draw(board, 1)) is None, "a draw alone does not fit"
check_condition(not errors, f"{len(errors)} of 15 draws failed with {set(errors)}, although a later one fits")
