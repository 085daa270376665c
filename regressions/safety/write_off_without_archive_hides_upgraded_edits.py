"""Expected: without an archive, the edits that follow a written-off create or move stay (O11, G14).
Once: if the items are of 0.3.0, no device shows those edits. In the control, the items are of the binary under test.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.damage import remove_mirrored_entries, truncate_database
from support.fleet import Fleet
from support.meetings import add_holder
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
author = fleet.add_node("author")
boards = source, destination = [author.create_board(name) for name in "XY"]
tablet = add_holder(fleet, "tablet", author, *boards)
tablet.commit_operations(build_create(source, "moved"))
tablet.sync_with(author)
mate = add_holder(fleet, "mate", author, *boards)
lost_id = author.commit_operations(build_create(source, "new"), build_move(source, "moved", destination))
upgrade_nodes(*fleet.nodes)
tablet.sync_with(author)
author.kill()
tablet.commit_operations(build_set(source, "new", status="done"), build_set(destination, "moved", status="done"))
tablet.kill(signal.SIGTERM)
remove_mirrored_entries(tablet)
truncate_database(tablet)
tablet.start()
tablet.sync_with(mate)
fleet.request_write_off(lost_id, mate)
for _ in range(4):
    tablet.sync_with(mate)
expected = {"moved": {"status": "done"}, "new": {"status": "done"}}
for node in (tablet, mate):
    assert not node.get_status()["missing"]
    items = {key: item["fields"] for board in boards for key, item in node.read_items(board).items()}
    check_condition(items == expected, f"{node.name} shows {items}, expected {expected}")
