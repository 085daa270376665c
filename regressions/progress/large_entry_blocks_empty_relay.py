"""Expected: a relay with an unused budget carries a small edit that does not follow a transaction which is too large
for it (B2, R2).
0.4.0: the relay downloads both in every meeting, and discards the small one with the large one that precedes it.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_create, build_large_task

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
author, photographer, camp = (fleet.add_node(name) for name in ("author", "photographer", "camp"))
courier = fleet.add_node("courier", "--relay-budget", "500000")
photos, board = photographer.create_board("photos"), author.create_board("crew")
for node in (camp, courier):
    node.create_board(node.name)
for node in (photographer, author):
    complete_meeting(node, archive)

photo_count = 2 if IS_CONTROL else 3
photographer.commit_operations(*(build_large_task(photos, f"photo-{index}", 200_000) for index in range(photo_count)))
set_clocks(fleet, 10)
author.commit_operations(build_create(board, "urgent"))
for node in (author, photographer):
    complete_meeting(node, camp)

for day in range(1, 3):
    set_clocks(fleet, day * DAY_S)
    received_bytes = complete_meeting(courier, camp)["bytes_received"]
    relay_bytes = courier.get_status()["relay_bytes"]
    complete_meeting(courier, archive)
items = archive.read_items(board)
fleet.close()
check_condition(
    "urgent" in items,
    f"the archive lacks the edit after 2 round trips; the last brought {received_bytes} bytes and kept {relay_bytes}",
)
