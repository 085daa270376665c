"""Expected: the entries of a board that a relay has joined are no relay data, so it has room for other edits (B2, G14,
R1, A22).
0.4.0: they stay counted in relay_bytes, also after a restart, and without an archive the relay never carries another
edit.
"""

from support.api import commit_each
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_join, complete_meeting
from support.operations import build_large_task

fleet = Fleet()
owner, author = fleet.add_node("owner"), fleet.add_node("author")
courier = fleet.add_node("courier", "--relay-budget", "200000")
busy, board = owner.create_board("busy"), author.create_board("crew")
reader = add_holder(fleet, "reader", author, board)
commit_each(owner, [build_large_task(busy, f"task-{index}", 1_000) for index in range(250)])

# The courier first relays the busy board, and then joins it. In both runs it ends with the same log.
if not IS_CONTROL:
    complete_meeting(courier, owner)
complete_join(courier, owner, busy)
assert courier.read_items(busy) == owner.read_items(busy)
courier.kill()
courier.start()
relay_bytes = courier.get_status()["relay_bytes"]

author.commit_operations(build_large_task(board, "urgent", 2_000))
for day in range(1, 11):
    set_clocks_and_wait(fleet, day * DAY_S)
    for peer in (author, reader):
        complete_meeting(courier, peer)
items = reader.read_items(board)
fleet.close()
check_condition(
    "urgent" in items,
    f"the courier did not carry an edit in 10 days; with only its own board it had relay_bytes {relay_bytes}",
)
