"""Expected: after a transaction deletes item 1, its later operations see the other item under the id 1, so a create of
1 is refused; or else the created item is the one that the id names (I1, I2, I16).
0.4.0: the create is accepted, the new item gets a suffix, and the id that the client created names another item.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_delete

fleet = Fleet()
alice = fleet.add_node("alice")
board = alice.create_board()
bob = add_holder(fleet, "bob", alice, board)
alice.commit_operations(build_create(board, "1", counters={"count": 1}))
set_clocks(fleet, 60)
bob.commit_operations(build_create(board, "1", {"title": "Lay hose"}))
complete_meeting(alice, bob)
operations = [build_delete(board, "1"), build_create(board, "1", {"title": "Evacuate school"})]
if IS_CONTROL:
    alice.commit_operations(operations.pop(0))
is_accepted = alice.attempt_commit(*operations)
titles = {item_id: item["fields"].get("title") for item_id, item in alice.read_items(board).items()}
check_condition(not is_accepted or titles["1"] == "Evacuate school", f"after the create of 1 the board has {titles}")
