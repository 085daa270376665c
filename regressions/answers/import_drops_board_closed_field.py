"""Expected: importing a CSV export of release 0.4.0 gives the same boards, items and values (C12, C18). Before the fix:
the column of a field `board_closed` ("Board closed" in a sheet) is taken for the board's state. The field is dropped
from every item without a warning, and one `true` closes the board.
"""

from support.api import get_board_info
from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

name = "road_closed" if IS_CONTROL else "board_closed"
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
result = run_cli(archive, "import", "-", stdin=f"\ufeffboard,item,{name}\nDemob,north,true\nDemob,south,false\n")
assert result.returncode == 0, result
(board,) = archive.read_snapshot()["boards"]
fields = [item["fields"] for item in archive.read_items(board).values()]
is_closed = get_board_info(archive, board)["closed"]
fleet.close()
check_condition(
    fields == [{name: True}, {name: False}] and not is_closed, f"the fields are {fields}, and closed is {is_closed}"
)
