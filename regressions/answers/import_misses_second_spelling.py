"""Expected: an import skips every row whose id exists in another letter case (C16).
0.4.0: an existing item matches at most one row, so of two other spellings the first is created as a second supply.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet
from support.operations import build_supply

node = Fleet().add_node("tablet")
board = node.create_board("Camp")
node.commit_operations(build_supply(board))
print(run_cli(node, "import", "-", stdin="board,item,count\nCamp,Hose,40\n" + "Camp,HOSE,40\n" * (not IS_CONTROL)))
ids = list(node.read_items(board))
check_condition(ids == ["hose"], f"the board has the supplies {ids}")
