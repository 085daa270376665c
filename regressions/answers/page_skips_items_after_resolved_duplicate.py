"""Expected: paging with `after` lists every item that was on the board throughout (A11, I16).
0.4.0: if a page ends with `1~xxxxxxxx` and that conflict is resolved before the next page, the items 10 to 19 are
skipped. The next page starts after the suffixed text instead of after `1`.
"""

from urllib.parse import urlencode

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_delete

fleet = Fleet()
alice = fleet.add_node("alice")
board = alice.create_board()
bob = add_holder(fleet, "bob", alice, board)
ids = [str(number) for number in range(1, 21)]
alice.commit_operations(*[build_create(board, item_id, counters={"count": 1}) for item_id in ids])
set_clocks(fleet, 60)
bob.commit_operations(build_create(board, "1", {"title": "Lay hose"}))
complete_meeting(alice, bob)
first_page = alice.send_request("GET", f"/v1/boards/{board}/items?limit=2")
if not IS_CONTROL:
    alice.commit_operations(build_delete(board, alice.list_conflicts()[0]["item"]))
second_page = alice.send_request("GET", f"/v1/boards/{board}/items?{urlencode({'after': first_page['next']})}")
missing_ids = sorted(set(ids) - {item["id"] for item in first_page["items"] + second_page["items"]})
check_condition(not missing_ids, f"no page has the items {missing_ids}")
