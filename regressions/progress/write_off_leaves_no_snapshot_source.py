"""Expected: without an archive, the write-off of a destroyed transaction lets a waiting join finish (O8, O9, G14).
0.4.0: the only holder then waits for a snapshot from a peer and serves none, so the board can never be joined.
"""

import signal

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import flip_byte, get_database_path, remove_mirrored_entries
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_draw, build_random_text, build_supply

fleet = Fleet()
holder, newcomer = fleet.add_node("holder"), fleet.add_node("newcomer")
board = holder.create_board()
holder.commit_operations(build_supply(board))
author, note = add_holder(fleet, "author", holder, board), build_random_text(12_000, seed=1)
lost_id = author.commit_operations(build_create(board, "photo", {"note": note}))
holder.sync_with(author)
author.kill()
holder.commit_operations(build_draw(board, 1))
holder.kill(signal.SIGTERM)
if not IS_CONTROL:
    remove_mirrored_entries(holder)
    path = get_database_path(holder)
    flip_byte(path, max(path.read_bytes().find(note[start : start + 32].encode()) for start in (6000, 6100)))
holder.start()
newcomer.change_replica_set(join=[board])
sync_through(holder, newcomer, must_complete=False)
fleet.request_write_off(lost_id, newcomer)
sync_through(holder, newcomer, round_count=8)
counts = [find_count(node, board, "hose") for node in (holder, newcomer)]
check_condition(
    counts == [39, 39],
    f"expected [39, 39], got {counts}; the holder's needs_snapshots is {holder.get_status()['needs_snapshots']}",
)
