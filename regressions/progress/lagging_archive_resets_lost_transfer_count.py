"""Expected: short windows keep what arrived, and after two overtaken state transfers a tablet asks for steps until it
has caught up (R4, R5, B2).
Without the fix: a meeting with an archive that lags resets that count, so the transfer starts over in every window.
"""

import random

from support.api import commit_each
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import sync_in_window

WINDOW_BYTES, WINDOW_COUNT = 60_000, 7
INTERVAL_S = 3_600

generator, fleet = random.Random(1), Fleet()
archive = fleet.add_node("archive", is_archive=True)
dispatcher, mate, tablet = (fleet.add_node(name) for name in ("dispatcher", "mate", "tablet"))
board = dispatcher.create_board()
dispatcher.commit_operations({"op": "create", "board": board, "item": "weather", "fields": {"text": "Calm"}})
dispatcher.sync_with(archive)
for node in (mate, tablet):
    node.change_replica_set(join=[board])
    node.sync_with(archive, metered=True)

second = fleet.add_node("second", is_archive=True)
assert second.sync_with(archive)["complete"]

orders = [
    {
        "op": "create",
        "board": board,
        "item": f"order-{index}",
        "fields": {"text": generator.randbytes(100).hex()},
    }
    for index in range(700)
]
forecast = {
    "op": "set",
    "board": board,
    "item": "weather",
    "fields": {"text": "Wind from the north-east. " * 8},
}
commit_each(dispatcher, orders + [forecast] * 4_000)
dispatcher.sync_with(archive)

received_bytes = 0
for window_index in range(WINDOW_COUNT):
    set_clocks_and_wait(fleet, window_index * INTERVAL_S)
    # The mate's window is long enough only for its upload. It meets the tablet after the tablet's window.
    mate.commit_operations(
        {"op": "create", "board": board, "item": f"report-{window_index}", "fields": {"text": "Holding"}}
    )
    sync_in_window(mate, archive, 6_000)
    received_bytes += sync_in_window(tablet, archive, WINDOW_BYTES)["bytes_received"]
    assert tablet.sync_with(mate)["complete"]
    if not IS_CONTROL:
        assert sync_in_window(tablet, second, WINDOW_BYTES)["complete"]
    order_count = sum(item.startswith("order-") for item in tablet.read_items(board))
    if order_count == len(orders):
        break
fleet.close()
summary = (
    f"{window_index + 1} windows brought {received_bytes} B, and the tablet shows {order_count} of {len(orders)} orders"
)
print(summary)
check_condition(order_count == len(orders), f"a catch-up of about 80 kB has not ended: {summary}")
