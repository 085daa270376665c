"""Expected: an archive that is behind another one imports onto existing and new boards, and warns that it misses
transactions. It changes no item that a missing transaction has created. A repeated import after a sync duplicates
nothing (C15, C16, C17).
0.4.0: it overwrites that item.
"""

from support.case import check_condition
from support.cli import run_cli
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder
from support.operations import build_create, build_supply

fleet = Fleet()
first, second = (fleet.add_node(name, is_archive=True) for name in ("first", "second"))
author, board = fleet.add_node("author"), second.create_board("North")
second.sync_with(first)
author.commit_operations(build_supply(author.create_board()))
author.sync_with(first)
first.commit_operations(build_create(board, "unseen", {"status": "done"}), build_supply(board))
expected = first.read_items(board)
add_holder(fleet, "crew", first, board)
witness = add_holder(fleet, "witness", first, board)
witness.send_request("POST", "/v1/compact")
witness.sync_with(second, metered=True)
assert second.get_status()["missing_count"] > 0
assert not second.read_items(board)
set_clocks(fleet, 60)
text = "board,item,status,count\nNorth,t1,,\nNorth,unseen,planned,\nNorth,hose,,7\n"
result = run_cli(second, "import", "-", stdin=text)
check_condition(result.returncode == 0 and "misses" in result.stderr, f"expected a warning, got {result}")
check_condition("t1" in second.read_items(board), "the import has not created the item")
result = run_cli(second, "import", "-", stdin="board,item\nSouth,t2\n")
check_condition("Imported 1 item" in result.stdout, f"the import of a new board gave {result}")

second.sync_with(first)
for archive in (first, second):
    items = archive.read_items(board)
    check_condition(items == expected | {"t1": items.get("t1")}, f"{archive.name} shows {items}, expected {expected}")
result = run_cli(second, "import", "-", stdin=text)
check_condition("Skipped 3 existing items" in result.stdout, f"the repeated import gave {result}")
