"""Expected: of the tablets on one local network that dial one archive on an uplink, one downloads for all (R21), also a
backlog that reaches the archive while their sessions are live. In the control it reaches the archive before they dial.
Open: only a session's first download has a leader, so each tablet downloads each later backlog itself.
"""

import itertools
import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet, Proxy
from support.meetings import add_holder, complete_meeting
from support.operations import build_large_task
from support.testbed import wait_until

TASK_COUNT, BACKLOG_BYTES, TIMEOUT_S = 100, 200_000, 90


def list_uplinks():
    sessions = [session for node in crew for session in node.get_status()["sessions"]]
    return [session for session in sessions if session["peer_name"] == "archive"]


fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
dispatcher, *crew = (add_holder(fleet, f"tablet-{index}", archive, board) for index in range(5))
for node, peer in itertools.combinations(crew, 2):
    node.sync_with(peer, live=True, local=True)
for index in range(TASK_COUNT):
    dispatcher.commit_operations(build_large_task(board, f"task-{index}", BACKLOG_BYTES // TASK_COUNT * 4 // 3))

if IS_CONTROL:
    complete_meeting(dispatcher, archive)
for node in crew:
    address = f"127.0.0.1:{Proxy(archive, round_trip_s=0.6, bytes_per_s=20_000).listen_port}"
    node.send_request("PATCH", "/v1/peers", {"add": [{"address": address, "metered": True}]})
assert wait_until(lambda: sum(session["is_current"] for session in list_uplinks()) == len(crew), TIMEOUT_S) is not None
time.sleep(3)
complete_meeting(dispatcher, archive)
assert wait_until(lambda: all(len(node.read_items(board)) == TASK_COUNT for node in crew), TIMEOUT_S) is not None

byte_counts = [session["bytes_received"] for session in list_uplinks()]
check_condition(sum(byte_counts) < 1.5 * BACKLOG_BYTES, f"for {BACKLOG_BYTES} bytes the uplinks carried {byte_counts}")
