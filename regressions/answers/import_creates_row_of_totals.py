"""Expected: a row with the label `Total` is ignored with a warning if its count is the sum of the rows above, or if it
holds only the label and sums (C20). The control has no cell in the item column, and no currency sign.
"""

import contextlib

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

with contextlib.closing(Fleet()) as fleet:
    node = fleet.add_node("archive", is_archive=True)
    item_count, sign = ("", "") if IS_CONTROL else ("2", "$")
    for text in [
        f"board,item,count\nCache,hose,40\nCache,pump,2\nTotal,{item_count},42\n",
        f"item,title,cost\nt1,Dozer,{sign}500\nt2,Tender,{sign}700\nTotal,,{sign}1200\n",
    ]:
        result = run_cli(node, "import", "-", "--board", "Tasks", stdin=text)
        assert result.returncode == 0, result
    boards = node.send_request("GET", "/v1/boards")["boards"]
    actual = {board["name"]: sorted(node.read_items(board["id"])) for board in boards}
    expected = {"Cache": ["hose", "pump"], "Tasks": ["t1", "t2"]}
    check_condition(actual == expected, f"the boards are {actual}, expected {expected}")
