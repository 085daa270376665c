"""Expected: a join completes at a holder that is staler than the joiner, if the joiner has never shown a board (R8,
B11, B2).
0.4.0: a tablet without boards adopts the archive's cut, and then waits for history that only an archive has.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
dispatcher, holder, newcomer = (fleet.add_node(name) for name in ("dispatcher", "holder", "newcomer"))
board = dispatcher.create_board()
dispatcher.commit_operations({"op": "create", "board": board, "item": "hose", "counters": {"count": 40}})
dispatcher.sync_with(archive)
holder.change_replica_set(join=[board])
holder.sync_with(archive, metered=True)
dispatcher.commit_operations({"op": "add", "board": board, "item": "hose", "counter": "count", "delta": -1})
dispatcher.sync_with(archive)
if not IS_CONTROL:
    assert newcomer.sync_with(archive, metered=True)["complete"]

# The archive is out of reach from here on.
newcomer.change_replica_set(join=[board])
for day_count in range(12):
    set_clocks_and_wait(fleet, day_count * DAY_S)
    assert newcomer.sync_with(holder)["complete"] and holder.sync_with(newcomer)["complete"]
items = newcomer.read_snapshot()["boards"].get(board, {}).get("items", {})
joining_board_count = newcomer.get_status()["joining_board_count"]
fleet.close()
check_condition(
    "hose" in items,
    f"after 24 complete meetings with the holder, items={items} and joining_board_count={joining_board_count}",
)
