"""Expected: a meeting that is cut keeps what arrived, and a frame above 24 KiB needs no unbroken window (R4).
0.4.0: a gateway keeps one partial frame for all peers. Two tablets that upload a large value in turn replace each
other's part, so neither upload ever ends. An archive keeps one for each peer.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet, Proxy
from support.operations import build_random_text

WINDOW_BYTES, WINDOW_COUNT = 100_000, 15

fleet = Fleet()
archive = fleet.add_node("hq", is_archive=True)
gateway = fleet.add_node("gateway")
assert gateway.sync_with(archive)["complete"]
uploads = []
for index in range(1 if IS_CONTROL else 2):
    tablet = fleet.add_node(f"tablet-{index}")
    operation = {
        "op": "create",
        "board": tablet.create_board(),
        "item": "photo",
        "fields": {"image": build_random_text(250_000, index)},
    }
    uploads.append((tablet, tablet.commit_operations(operation)))

for _ in range(WINDOW_COUNT):
    for tablet, _ in uploads:
        tablet.sync_with(Proxy(gateway, cut_after_bytes=WINDOW_BYTES), metered=True, relay=False)
states = [tablet.get_transaction_state(transaction_id) for tablet, transaction_id in uploads]
check_condition(
    "saved" not in states,
    f"after {WINDOW_COUNT} windows of {WINDOW_BYTES} B each, the uploads of 250,000 B are {states}",
)
