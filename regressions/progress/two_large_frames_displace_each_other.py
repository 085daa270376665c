"""Expected: no frame needs one unbroken window, also while two peers each have a large transaction (R4, B2).
0.4.0: a tablet keeps one partial frame for all peers, so each meeting discards what the previous one brought.
"""

import base64
import random

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import sync_in_window

WINDOW_BYTES, ROUND_COUNT = 60_000, 20

generator, fleet = random.Random(1), Fleet()
tablet, *authors = (fleet.add_node(name) for name in ("tablet", "north", "south"))
boards = [author.create_board() for author in authors]
tablet.change_replica_set(join=boards)
for author, board in zip(authors, boards, strict=False):
    tablet.sync_with(author)
    perimeter = base64.b64encode(generator.randbytes(100_000)).decode()
    author.commit_operations({"op": "create", "board": board, "item": author.name, "fields": {"perimeter": perimeter}})

# The control has the same meetings, but all of one author's come first.
peers = [author for author in authors for _ in range(ROUND_COUNT)] if IS_CONTROL else authors * ROUND_COUNT
received_bytes = sum(sync_in_window(tablet, peer, WINDOW_BYTES)["bytes_received"] for peer in peers)
item_ids = [item for board in boards for item in tablet.read_items(board)]
fleet.close()
check_condition(
    len(item_ids) == 2,
    f"{len(peers)} windows brought {received_bytes} B, and of two items of 100 kB the tablet shows {item_ids}",
)
