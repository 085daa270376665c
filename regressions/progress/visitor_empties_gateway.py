"""Expected: a gateway keeps the boards of its tablets within its budget, and serves joins from them (R18, R19, B11).
0.4.0: a visiting tablet that has compacted its history answers `Stale`, and the gateway discards every board.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks_and_wait
from support.fleet import Fleet

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
gateway, resident, dispatcher, visitor, joiner = (
    fleet.add_node(name) for name in ("gateway", "resident", "dispatcher", "visitor", "joiner")
)
board, other_board = resident.create_board("camp"), dispatcher.create_board("elsewhere")
resident.commit_operations({"op": "create", "board": board, "item": "hose", "counters": {"count": 40}})
for _ in range(2):
    gateway.sync_with(archive, metered=True)
    resident.sync_with(gateway)

# The gateway's uplink is down from here on, and the resident is in the field.
dispatcher.commit_operations({"op": "create", "board": other_board, "item": "pump", "counters": {"count": 1}})
dispatcher.sync_with(archive)
visitor.change_replica_set(join=[other_board])
visitor.sync_with(archive)
if not IS_CONTROL:
    visitor.send_request("POST", "/v1/compact", {})
assert visitor.sync_with(gateway)["complete"]

joiner.change_replica_set(join=[board])
for hour_count in range(10):
    assert joiner.sync_with(gateway)["complete"]
    set_clocks_and_wait(fleet, hour_count * 3_600)
items = joiner.read_snapshot()["boards"].get(board, {}).get("items", {})
joining_board_count = joiner.get_status()["joining_board_count"]
fleet.close()
check_condition(
    "hose" in items,
    f"after 10 complete meetings with the gateway, items={items} and joining_board_count={joining_board_count}",
)
