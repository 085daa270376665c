"""Expected: a sync that joins a name gets the board that has this name at the peer, or is refused (A19, C5).
0.4.0: the name is resolved only in the tablet's outdated directory. The sync succeeds, and has joined the renamed
board.
"""

from support.api import get_board_info, update_board
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import add_holder

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
own_board = archive.create_board("Crew 7")
if IS_CONTROL:
    tablet = add_holder(fleet, "tablet", archive, own_board)
old_board = archive.create_board("Day shift")
if not IS_CONTROL:
    tablet = add_holder(fleet, "tablet", archive, own_board)
update_board(archive, old_board, name="Shift of 7 August")
new_board = archive.create_board("Day shift")

result = run_cli(tablet, "sync", f"127.0.0.1:{archive.listen_port}", "--join", "Day shift")
old_info, new_info = (get_board_info(tablet, board) for board in (old_board, new_board))
check_condition(
    old_info["state"] == "absent" and (result.returncode != 0 or new_info["state"] == "active"),
    f"`sync --join 'Day shift'` exited with {result.returncode}; {old_info['name']!r} is {old_info['state']}, and "
    f"{new_info['name']!r} is {new_info['state']}",
)
