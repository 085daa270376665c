"""Expected: a stale tablet in a live session with a crew mate catches up once the mate carries the snapshot that it
lacks (B2, R7, G13). Without the fix: a blocked snapshot is replaced at once only if the peer shows that board. A
carried one waits for the session's refresh interval, which grows to 300 s.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_create
from support.testbed import wait_until

MAX_WAIT_S = 30

fleet = Fleet()
archive, dispatcher = fleet.add_node("archive", is_archive=True), fleet.add_node("dispatcher")
boards = crew_board, other_board = dispatcher.create_board("crew"), dispatcher.create_board("other")


def add_expired_tasks(item):
    dispatcher.commit_operations(*(build_create(board, item) for board in boards))
    complete_meeting(dispatcher, archive, local=True)
    archive.send_request("POST", "/v1/compact")


def add_local_holder(name, *joined_boards):
    node = fleet.add_node(name)
    node.change_replica_set(join=joined_boards)
    complete_meeting(node, archive, local=True)
    return node


add_expired_tasks("first")
tablet = add_local_holder("tablet", *boards)
add_expired_tasks("second")
visitor = add_local_holder("visitor", other_board)
add_expired_tasks("third")
mate = add_local_holder("mate", crew_board)
mate.send_request("POST", "/v1/compact")

# The tablet finds that it is stale, and gets an outdated snapshot from the visitor.
complete_meeting(tablet, mate, local=True)
complete_meeting(tablet, visitor, local=True)
assert tablet.get_status()["needs_snapshots"]
if not IS_CONTROL:
    complete_meeting(tablet, mate, local=True, live=True)
    # The session asks again after 10 s and 50 s, and then after 210 s.
    time.sleep(55)
complete_meeting(mate, archive, metered=True)
if IS_CONTROL:
    complete_meeting(tablet, mate, local=True, live=True)
delay_s = wait_until(lambda: "third" in tablet.read_items(crew_board), MAX_WAIT_S, interval_s=0.2)
check_condition(delay_s is not None, f"the tablet is still stale {MAX_WAIT_S} s after its mate has met the archive")
