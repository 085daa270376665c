"""Expected: without `exact`, history names a lost value that fewer than 1,200 reads of the log decide (O20).
0.4.0: a winner more than 200 changes after the page is not found, and the write has `is_loss_undetermined`.
"""

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_draw, build_set, build_supply

fleet = Fleet()
archive, first = fleet.add_node("archive", is_archive=True), fleet.add_node("first")
board = first.create_board()
first.commit_operations(build_supply(board, count=1000))
first.sync_with(archive)
second = add_holder(fleet, "second", archive, board)
loser_id = first.commit_operations(build_set(board, "hose", shelf="A"))
set_clocks(fleet, 60)
for _ in range(100 if IS_CONTROL else 400):
    second.commit_operations(build_draw(board, 1))
winner_id = second.commit_operations(build_set(board, "hose", shelf="B"))
sync_through(archive, first, second)
changes, position = [], {}
while position is not None:
    page = send_query(archive, f"/v1/boards/{board}/item/history", id="hose", limit=50, **position)
    changes += page["changes"]
    position = {"before": page["previous"]} if page["previous"] else None
change = next(change for change in changes if change["transaction"] == loser_id)
check_condition(
    [loss["winner"] for loss in change["lost"]] == [winner_id] and not change["is_loss_undetermined"],
    f"the losing edit has lost={change['lost']}, is_loss_undetermined={change['is_loss_undetermined']}",
)
