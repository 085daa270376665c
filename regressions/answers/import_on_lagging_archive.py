"""Expected: an archive that is only behind another one imports onto an existing board (B6, C15).
Before the fix: any missing transaction made it refuse the file.
"""

from support.case import check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.meetings import add_holder
from support.operations import build_supply

fleet = Fleet()
first, second = (fleet.add_node(name, is_archive=True) for name in ("first", "second"))
author, board = fleet.add_node("author"), second.create_board("North")
second.sync_with(first)
author.commit_operations(build_supply(author.create_board()))
author.sync_with(first)
witness = add_holder(fleet, "witness", first, board)
witness.send_request("POST", "/v1/compact")
witness.sync_with(second, metered=True)
assert second.get_status()["missing_count"] > 0
result = run_cli(second, "import", "-", stdin="board,item\nNorth,t1\n")
check_condition("t1" in second.read_items(board), f"the import printed {result.stderr!r}")
