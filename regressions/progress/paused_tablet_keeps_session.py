"""Expected: an archive ends the session of a live tablet on an uplink within 250 s of silence, also if the tablet was
suspended during a download (R23).
0.4.0: the session and its response stay for as long as the tablet's process is suspended.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_random_text
from support.testbed import wait_until

TIMEOUT_S = 480
SILENCE_S = 320

fleet = Fleet()
archive = fleet.add_node("hq", is_archive=True)
author = fleet.add_node("author")
board = author.create_board()
author.commit_operations({"op": "create", "board": board, "item": "first"})
author.sync_with(archive)
tablet = fleet.add_node("tablet")
assert tablet.sync_with(archive, join=[board], metered=True, live=True)["complete"]


def list_tablet_sessions():
    return [
        session
        for session in archive.send_request("GET", "/v1/sessions")["sessions"]
        if session["peer_name"] == "tablet"
    ]


assert (
    wait_until(lambda: all(session["is_complete"] for session in list_tablet_sessions()), 60, interval_s=0.2)
    is not None
)
large_board = author.create_board("photos")
for index in range(200):
    fields = {"photo": build_random_text(250_000, index)}
    author.commit_operations({"op": "create", "board": large_board, "item": f"report-{index}", "fields": fields})
assert author.sync_with(archive)["complete"]
if not IS_CONTROL:
    tablet.change_replica_set(join=[large_board])
    assert wait_until(lambda: list_tablet_sessions()[-1]["bytes_sent"] > 200_000, 60, interval_s=0.002) is not None
tablet.process.send_signal(signal.SIGSTOP)

duration_s = wait_until(lambda: not list_tablet_sessions(), SILENCE_S, interval_s=1)
print("ended after", duration_s, "s")
check_condition(
    duration_s is not None, f"after {SILENCE_S} s of silence the archive still lists {list_tablet_sessions()}"
)
