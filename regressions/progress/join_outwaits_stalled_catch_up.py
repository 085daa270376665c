"""Expected: a join waits for a running catch-up for at most 30 s after its last step (R9).
0.4.0: nothing runs when the 30 s end, so the board stays joining until the next maintenance, up to 60 s later.
"""

import time

from support.api import commit_each
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet, Proxy
from support.meetings import complete_join, complete_meeting
from support.operations import build_large_task

MAX_WAIT_S = 42

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
dispatcher, tablet = fleet.add_node("dispatcher"), fleet.add_node("tablet")
busy, left = dispatcher.create_board("busy"), dispatcher.create_board("left")
complete_meeting(dispatcher, archive)
complete_join(tablet, archive, busy, left)
tablet.change_replica_set(leave=[left])
commit_each(dispatcher, [build_large_task(busy, f"task-{index}", 1_000) for index in range(400)])
complete_meeting(dispatcher, archive)

# The maintenance runs 5 s and 65 s after a start. The link stalls within the catch-up.
tablet.kill()
tablet.start()
proxy = Proxy(archive, stall=(1, 60_000, 80), bytes_per_s=100_000)
tablet.send_request("PATCH", "/v1/peers", {"add": [{"address": f"127.0.0.1:{proxy.listen_port}"}]})
while not tablet.read_items(busy):
    time.sleep(0.1)
time.sleep(2)

# The tablet has kept the snapshot of this board, so the join needs no peer.
tablet.change_replica_set(join=[left])
start_time = time.monotonic()
while (is_joining := tablet.get_status()["joining_board_count"]) and time.monotonic() < start_time + MAX_WAIT_S:
    time.sleep(1)
    if IS_CONTROL:
        tablet.change_replica_set(join=[left])
print(f"waited {time.monotonic() - start_time:.0f} s")
fleet.close()
check_condition(not is_joining, f"the board is still joining {MAX_WAIT_S} s after the last step")
