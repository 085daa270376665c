"""Expected: without an archive, the edits that follow a written-off create or move stay (O11, G14).
0.4.0: only an archive creates such an item again or leads an edit to its task, so no device shows them.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.damage import remove_mirrored_entries, truncate_database
from support.fleet import Fleet
from support.meetings import add_holder
from support.operations import build_create, build_draw, build_move, build_set, build_supply

fleet = Fleet()
author = fleet.add_node("author")
boards = board_x, board_y, board_z = [author.create_board(name) for name in "XYZ"]
tablet = add_holder(fleet, "tablet", author, *boards)
tablet.commit_operations(*(build_create(board_x, task, {"title": task}) for task in ("edited", "moved")))
tablet.sync_with(author)
mate = add_holder(fleet, "mate", author, *boards)
lost_id = author.commit_operations(
    build_create(board_x, "new"),
    build_supply(board_x, count=0),
    *(build_move(board_x, task, board_y) for task in ("edited", "moved")),
)
tablet.sync_with(author)
author.kill()
tablet.commit_operations(
    build_set(board_x, "new", status="done"),
    build_draw(board_x, 1),
    build_set(board_y, "edited", status="done"),
    build_move(board_y, "moved", board_z),
)
if not IS_CONTROL:
    tablet.kill(signal.SIGTERM)
    remove_mirrored_entries(tablet)
    truncate_database(tablet)
    tablet.start()
    tablet.sync_with(mate)
    fleet.request_write_off(lost_id, mate)
for _ in range(4):
    tablet.sync_with(mate)
expected = [
    ("edited", {"title": "edited", "status": "done"}),
    ("hose", {}),
    ("moved", {"title": "moved"}),
    ("new", {"status": "done"}),
]
for node in (tablet, mate):
    items = [(key, item["fields"]) for board in boards for key, item in node.read_items(board).items()]
    items.sort(key=lambda item: item[0])
    check_condition(items == expected, f"{node.name} shows {items}, expected {expected}")
