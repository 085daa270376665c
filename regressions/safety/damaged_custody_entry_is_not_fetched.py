"""Expected: damaged entries are fetched again, so whoever shows a transaction holds its unarchived causal past (S9,
G11).
0.4.0: a tablet that syncs with `"relay":false` never fetches them, and after the loss of the author's disk its edits
reach no archive.
"""

import signal

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import flip_byte, get_database_path
from support.fleet import Fleet
from support.meetings import add_holder
from support.operations import build_create, build_draw, build_random_text, build_supply

fleet = Fleet()
archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
board = author.create_board()
author.commit_operations(build_supply(board))
author.sync_with(archive)
tablet = add_holder(fleet, "tablet", archive, board)
note = build_random_text(12_000, seed=1)
author.commit_operations(build_create(board, "photo", {"note": note}), build_draw(board, 10))
tablet.sync_with(author, relay=False)
tablet.kill(signal.SIGTERM)
path = get_database_path(tablet)
flip_byte(path, max(path.read_bytes().find(note[start : start + 32].encode()) for start in (6000, 6100)))
tablet.start()
tablet.send_request("POST", "/v1/compact")  # Reads the log, and so finds the damage.
for _ in range(4):
    tablet.sync_with(author, relay=IS_CONTROL)
author.kill()
tablet.commit_operations(build_draw(board, 1))
for _ in range(4):
    tablet.sync_with(archive)
count, missing = find_count(archive, board, "hose"), archive.get_status()["missing"]
check_condition(count == 29, f"expected the count 29 on the archive, got {count}; missing: {missing}")
