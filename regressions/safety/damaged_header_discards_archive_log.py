"""Expected: one damaged file loses no acknowledged transaction, and a rebuild keeps every readable entry (S11, S12).
0.4.0: after one flipped byte in the first page of an archive's database, the rebuild salvages none of its intact
entries.
"""

import signal

from support.api import find_items
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row, flip_byte, get_database_path
from support.fleet import Fleet
from support.operations import build_large_task

ITEM_COUNT = 50

fleet, results = Fleet(), {}
for pattern in (b"SQLite format 3", b"CREATE TABLE blocks"):
    archive = fleet.add_node(f"archive-{len(results)}", is_archive=True)
    author = fleet.add_node(f"author-{len(results)}")
    board = author.create_board()
    ids = [author.commit_operations(build_large_task(board, f"t{index}", 2000)) for index in range(ITEM_COUNT)]
    author.sync_with(archive)
    assert author.get_transaction_state(ids[-1]) == "archived"
    author.kill()
    archive.kill(signal.SIGTERM)
    if IS_CONTROL:
        damage_state_row(archive)
    else:
        flip_byte(get_database_path(archive), get_database_path(archive).read_bytes().index(pattern))
    archive.start()
    archive.send_request("POST", "/v1/compact")  # Returns after the log has been applied.
    items = find_items(archive, board)
    results[pattern.decode()] = items if isinstance(items, str) else len(items)
check_condition(set(results.values()) == {ITEM_COUNT}, f"expected {ITEM_COUNT} items; by damaged text: {results}")
