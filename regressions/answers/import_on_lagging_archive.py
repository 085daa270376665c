"""Expected: an archive that is behind another one imports onto existing and new boards, and warns that it misses
transactions. A repeated import after a sync duplicates nothing (C15, C17).
An earlier fix: it refused to import onto an existing board.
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
text = "board,item\nNorth,t1\n"
result = run_cli(second, "import", "-", stdin=text)
check_condition(result.returncode == 0 and "misses" in result.stderr, f"expected a warning, got {result}")
check_condition(list(second.read_items(board)) == ["t1"], "the import has not created the item")
result = run_cli(second, "import", "-", stdin="board,item\nSouth,t2\n")
check_condition("Imported 1 item" in result.stdout, f"the import of a new board gave {result}")

second.sync_with(first)
result = run_cli(second, "import", "-", stdin=text)
check_condition("Skipped 1 existing item" in result.stdout, f"the repeated import gave {result}")
