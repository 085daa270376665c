"""Expected: `--keep-closed` of `board join` and `sync --join` decides whether a tablet keeps a closed board (I29).
0.5.0: there is no such option.
"""

import subprocess

from support.api import get_board_info, update_board
from support.case import BINARY, check_condition
from support.fleet import Fleet
from support.meetings import sync_through

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
for command in (["board", "join"], ["sync", f"127.0.0.1:{archive.listen_port}", "--join"]):
    # Each order gives the other result without the option.
    for option, is_closed_first, expected in (
        ("--keep-closed", False, "active"),
        ("--keep-closed=false", True, "absent"),
    ):
        board = archive.create_board(f"{command[0]} {expected}")
        sync_through(archive, tablet)
        if is_closed_first:
            update_board(archive, board, closed=True)
        subprocess.run([BINARY, *command, board, option, "--data-dir", tablet.directory], check=True)
        sync_through(archive, tablet)
        if not is_closed_first:
            update_board(archive, board, closed=True)
            sync_through(archive, tablet)
        state = get_board_info(tablet, board)["state"]
        check_condition(state == expected, f"after {command[0]} with {option}, the closed board is {state}")
