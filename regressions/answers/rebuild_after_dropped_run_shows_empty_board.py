"""Expected: an archive that has dropped a board's damaged entries does not show it as empty after a rebuild (O21)."""

import signal

from support.api import find_items
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row, flip_byte, get_database_path, remove_log_mirror
from support.fleet import Fleet
from support.meetings import complete_meeting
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
archive.kill(signal.SIGTERM)
damage_state_row(archive)
check_condition(find_items(archive.start(), board) != {}, "the archive shows the board as empty")
