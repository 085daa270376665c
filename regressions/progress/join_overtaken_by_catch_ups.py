"""Expected: a join completes through a courier that meets the joiner and an archive every day (R10, R8, B11, B2).
0.4.0: the joiner's other board is always a little fresher than the courier's data, so no snapshot ever reaches its cut.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet

DAY_COUNT = 30

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
dispatcher, courier, leader, joiner = (fleet.add_node(name) for name in ("dispatcher", "courier", "leader", "joiner"))
boards = crew_board, new_board = [dispatcher.create_board() for _ in range(2)]
dispatcher.commit_operations(
    *({"op": "create", "board": board, "item": "hose", "counters": {"count": 100}} for board in boards)
)
dispatcher.sync_with(archive)
for tablet in (leader, joiner):
    tablet.change_replica_set(join=[crew_board])
    tablet.sync_with(archive, metered=True)

joiner.change_replica_set(join=[new_board])
for day_index in range(DAY_COUNT):
    set_clocks_and_wait(fleet, day_index * DAY_S)
    assert courier.sync_with(archive, courier=True)["complete"]
    dispatcher.commit_operations(
        *({"op": "add", "board": board, "item": "hose", "counter": "count", "delta": -1} for board in boards)
    )
    dispatcher.sync_with(archive)
    # While the courier is on its way, the crew leader downloads the crew's board over a satellite link.
    if not IS_CONTROL:
        assert leader.sync_with(archive, metered=True, relay=False)["complete"]
    for peer in (leader, courier):
        assert joiner.sync_with(peer)["complete"]
    is_active = new_board in joiner.read_snapshot()["boards"]
    if is_active:
        break
fleet.close()
print("round trips:", day_index + 1)
check_condition(is_active, f"the board is still joining after {DAY_COUNT} complete round trips of the courier")
