"""Expected: on a full disk a tablet drops its optional relay data, and refuses a write only if it still does not fit
(S16, B6).
0.4.0: the drop includes a save point, which rewrites every carried snapshot. If those exceed the reserve, the drop
fails each time, so 40 MB of relay data stay while local writes get `storage_full`.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.operations import build_large_task
from support.volumes import Volume

COMMIT_COUNT, COMMIT_BYTES = 200, 50_000

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=160)
archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
tablet, joiner = volume.node, fleet.add_node("joiner")
other_board, board = author.create_board("other"), tablet.create_board("own")
for index in range(200):
    author.commit_operations(build_large_task(other_board, f"t{index}", 100_000))
author.sync_with(archive)
if not IS_CONTROL:
    joiner.change_replica_set(join=[other_board])
joiner.sync_with(tablet)
tablet.sync_with(archive)
tablet.kill(signal.SIGTERM)
tablet.start()
volume.fill_space()
refused_count = 0
for index in range(COMMIT_COUNT):
    try:
        tablet.commit_operations(build_large_task(board, f"t{index}", COMMIT_BYTES))
    except ApiError as error:
        assert error.code == "storage_full", error
        refused_count += 1
check_condition(
    refused_count == 0,
    f"{refused_count} of {COMMIT_COUNT} commits of {COMMIT_BYTES} B got storage_full, "
    f"and relay_bytes is {tablet.get_status()['relay_bytes']}",
)
