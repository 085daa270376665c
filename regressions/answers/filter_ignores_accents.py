"""Expected: `filter` matches text in any letter case; only `search` also ignores accents (A10).
0.4.0: `filter` compares sort keys, which have no accents, so it returns the items of other values.
"""

import json
from urllib.parse import urlencode

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_create

node = Fleet().add_node("tablet")
board = node.create_board()
leaders = {"t1": "Hùng", "t2": "Minh" if IS_CONTROL else "Hưng"}
node.commit_operations(*(build_create(board, item, {"leader": name}) for item, name in leaders.items()))
page = node.send_request("GET", f"/v1/boards/{board}/items?" + urlencode({"filter": json.dumps({"leader": "HÙNG"})}))
matches = [item["fields"]["leader"] for item in page["items"]]
check_condition(matches == ["Hùng"], f"the filter leader=HÙNG matches {matches}")
