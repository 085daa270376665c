"""Expected: the second copies that an archive offers leave a tablet the disk space for its own writes (B6, R2).
Open: a tablet with a relay budget of 1 MiB accepts offers until its disk is full, and never evicts them.
The control does not revoke the first holder, so the archive offers nothing.
"""

import signal
import time

from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import complete_meeting
from support.operations import build_large_task, build_supply
from support.volumes import Volume

COMMIT_COUNT = 220


def count_saved_commits():
    for index in range(COMMIT_COUNT):
        try:
            tablet.commit_operations({**build_large_task(crew_board, "hose", 50_000), "op": "set"})
        except ApiError as error:
            assert error.code == "storage_full", error
            return index
    return COMMIT_COUNT


fleet = Fleet()
tablet = Volume(fleet, "tablet", 40).node
tablet.kill(signal.SIGTERM)
tablet.options = ["--relay-budget", "1MiB"]
tablet.start()
archive, holder = fleet.add_node("archive", is_archive=True), fleet.add_node("holder")
board, crew_board = archive.create_board(), tablet.create_board("crew")
tablet.commit_operations(build_supply(crew_board))
for index in range(300):
    archive.commit_operations(build_large_task(board, f"map-{index}", 200_000))
complete_meeting(holder, archive, local=True)
if not IS_CONTROL:
    fleet.run_command("revoke", "holder", "--yes", "--data-dir", archive.directory)
for _ in range(4):
    tablet.sync_with(archive, local=True)
    time.sleep(2.5)
log_mib, saved_count = tablet.get_status()["disk"]["log_bytes"] >> 20, count_saved_commits()
fleet.close()
message = f"the tablet's log has {log_mib} of 40 MiB, and it saves {saved_count} of {COMMIT_COUNT} commits of 50 kB"
print(message)
check_condition(saved_count == COMMIT_COUNT, message)
