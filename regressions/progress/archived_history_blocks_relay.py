"""Expected: archived relay data above the budget is evicted, and yields to entries that an archive lacks (R2, B2, B8).
0.4.0: a relay that is behind on its own board cannot evict a neighbor's history, stays above its budget, and refuses
new edits.
"""

import random

from support.api import commit_each
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet

BUDGET_BYTES = 1_000_000

generator, fleet = random.Random(1), Fleet()
archive = fleet.add_node("archive", is_archive=True)
dispatcher, neighbor, author, receiver = (
    fleet.add_node(name) for name in ("dispatcher", "neighbor", "author", "receiver")
)
relay = fleet.add_node("relay", "--relay-budget", str(BUDGET_BYTES))
relay_board = dispatcher.create_board()
neighbor_board = dispatcher.create_board()
author_board = author.create_board()


def build_task(board, item):
    return {
        "op": "create",
        "board": board,
        "item": item,
        "fields": {"note": generator.randbytes(2_500).hex()},
    }


dispatcher.sync_with(archive)
for node, board, holder in [
    (relay, relay_board, archive),
    (neighbor, neighbor_board, archive),
    (receiver, author_board, author),
]:
    node.change_replica_set(join=[board])
    node.sync_with(holder, metered=True)

# In the control the relay's own board has no edit, so the neighbor can bring it up to date.
if not IS_CONTROL:
    dispatcher.commit_operations(build_task(relay_board, "task"))
commit_each(dispatcher, [build_task(neighbor_board, f"task-{index}") for index in range(1_000)])
dispatcher.sync_with(archive)
neighbor.sync_with(archive, metered=True)
assert relay.sync_with(neighbor)["complete"]

author.commit_operations(build_task(author_board, "evacuate"))
for day_count in range(1, 11):
    set_clocks_and_wait(fleet, day_count * DAY_S)
    for peer in (author, receiver):
        assert relay.sync_with(peer)["complete"]
relay_bytes, is_delivered = relay.get_status()["relay_bytes"], "evacuate" in receiver.read_items(author_board)
fleet.close()
check_condition(
    relay_bytes <= BUDGET_BYTES and is_delivered,
    f"after 10 days relay_bytes={relay_bytes} with a budget of {BUDGET_BYTES}, "
    f"and is_delivered={is_delivered} for an edit of 5 kB",
)
