"""Expected: a tablet leaves only a closed board, and a reopening spreads like any transaction. If a board was closed
and reopened while a tablet was offline, one complete meeting leaves it active and current there (I28, I29, R3, B2, B6).
0.4.0: if the catch-up has several steps, the tablet leaves the board in the step that has the closing. The meeting is
complete and the board is open everywhere, but the tablet no longer shows it, and refuses its crew's writes.
"""

import random

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet, Proxy
from support.meetings import join_boards
from support.operations import build_create, build_set

fleet, generator = Fleet(), random.Random(1)
archive, dispatcher = fleet.add_node("archive", is_archive=True), fleet.add_node("dispatcher")
tablet = fleet.add_node("tablet")
board, other_board = dispatcher.create_board("Division A"), dispatcher.create_board("Division B")
dispatcher.commit_operations(build_create(board, "t1"), build_create(other_board, "t2"))
dispatcher.sync_with(archive)
join_boards(tablet, archive, board, other_board)

if not IS_CONTROL:
    archive.send_request("PATCH", f"/v1/boards/{board}", {"closed": True})
for _ in range(15):
    dispatcher.sync_with(archive)
    for _ in range(100):
        dispatcher.commit_operations(build_set(other_board, "t2", note=generator.randbytes(20).hex()))
dispatcher.sync_with(archive)
archive.send_request("PATCH", f"/v1/boards/{board}", {"closed": False})
archive.commit_operations(build_create(board, "t3"))
dispatcher.sync_with(archive)

# On loopback without a rate limit, the steps sometimes share one flush.
assert tablet.sync_with(Proxy(archive, bytes_per_s=20_000))["complete"]
(listed,) = tablet.send_request("GET", f"/v1/boards?ids={board}")["boards"]
check_condition(
    listed["state"] == "active" and "t3" in tablet.read_items(board),
    f"after one complete meeting the tablet lists its board, which is open, as {listed}",
)
