"""Expected: a join that a live crew mate answers does not wait for a catch-up over a slow uplink (R9, B12).
0.4.0: after the first conflict in the catch-up, the mate's board stays joining while the download runs.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet, Proxy
from support.operations import build_random_text
from support.testbed import wait_until

MAX_WAIT_S = 60

fleet = Fleet()
archive = fleet.add_node("hq", is_archive=True)
tablet, crew_mate = fleet.add_node("tablet"), fleet.add_node("crew-mate")
boards, crew_board = [archive.create_board() for _ in range(3)], archive.create_board()
archive.commit_operations({"op": "create", "board": boards[0], "item": "task"})
assert tablet.sync_with(archive, join=[*boards, crew_board])["complete"]
assert crew_mate.sync_with(tablet, join=[crew_board], live=True, relay=False)["complete"]
crew_mate.commit_operations({"op": "create", "board": crew_board, "item": "before"})
assert wait_until(lambda: "before" in tablet.read_items(crew_board), 30, interval_s=0.2) is not None

if not IS_CONTROL:
    tablet.commit_operations({"op": "move", "board": boards[0], "item": "task", "to": boards[1]})
for index in range(2_000):
    if index == 20:
        archive.commit_operations({"op": "move", "board": boards[0], "item": "task", "to": boards[2]})
    archive.commit_operations(
        {
            "op": "create",
            "board": boards[0],
            "item": f"note-{index}",
            "fields": {"text": build_random_text(4_000, index)},
        }
    )
# The catch-up of 6 MB takes 5 minutes.
proxy = Proxy(archive, bytes_per_s=20_000)
tablet.send_request("PATCH", "/v1/peers", {"add": [{"address": f"127.0.0.1:{proxy.listen_port}", "metered": True}]})
time.sleep(10)

crew_board = crew_mate.create_board()
crew_mate.commit_operations({"op": "create", "board": crew_board, "item": "warning"})
tablet.change_replica_set(join=[crew_board])
delay_s = wait_until(lambda: crew_board in tablet.read_snapshot()["boards"], MAX_WAIT_S, interval_s=0.2)
check_condition(delay_s is not None, f"the join of a live crew mate's board has not ended after {MAX_WAIT_S} s")
