"""Expected: after repaired damage to entries, a rebuild keeps an archive's empty board (S11, S12).
Without the fix: the loss marker stays, so a join of that board waits until its creator meets the archive.
"""

import signal

from support.api import find_board_info, find_items
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row, flip_byte, get_database_path, remove_log_mirror
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_through
from support.operations import build_create, build_random_text

fleet = Fleet()
archive, creator = fleet.add_node("archive", is_archive=True), fleet.add_node("creator")
board, note = creator.create_board(), build_random_text(12_000, seed=1)
creator.commit_operations(build_create(board, "photo", {"note": note}))
complete_meeting(creator, archive)
archive.kill(signal.SIGTERM)
if not IS_CONTROL:
    remove_log_mirror(archive)
    path = get_database_path(archive)
    flip_byte(path, max(path.read_bytes().find(note[start : start + 32].encode()) for start in (6000, 6100)))
archive.start().send_request("GET", f"/v1/boards/{board}/item/history?id=photo")
archive.send_request("POST", "/v1/compact")
empty_boards = [archive.create_board("of archive"), creator.create_board("of tablet")]
sync_through(archive, creator, must_complete=False)
archive.kill(signal.SIGTERM)
damage_state_row(archive)
archive.start()
joiner = fleet.add_node("joiner")
joiner.change_replica_set(join=empty_boards)
sync_through(archive, joiner)
results = [
    (find_board_info(archive, board)["state"], find_items(archive, board), find_items(joiner, board))
    for board in empty_boards
]
check_condition(results == [("active", {}, {})] * 2, f"state, archive's read, joiner's read: {results}")
