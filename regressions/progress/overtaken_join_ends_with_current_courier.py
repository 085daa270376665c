"""Expected: a join can stay open while the joiner's other board is ahead of the courier's data (a stated limit).
Meanwhile no edit is delayed or shown in part, and the first meeting with a current courier ends the join (R3, R10, B3).
"""

from support.api import find_active_count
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
    counts = [find_active_count(joiner, board) for board in boards]
    expected_count = 99 - day_index
    if not IS_CONTROL:
        check_condition(counts[0] == expected_count, f"on day {day_index} the joiner lacks an edit: counts {counts}")
    check_condition(counts[1] in (None, counts[0]), f"on day {day_index} the joiner shows half: counts {counts}")

assert courier.sync_with(archive, courier=True)["complete"]
assert joiner.sync_with(courier)["complete"]
counts = [find_active_count(joiner, board) for board in boards]
check_condition(counts == [100 - DAY_COUNT] * 2, f"after a meeting with the current courier, the counts are {counts}")
