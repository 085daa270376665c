"""Expected: two reads with one cursor are equal, so a client of the change stream misses no board name (A14).
Without the fix: the name of a board that was joined from the log arrives later, without an event or a new cursor.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_own_boards
from support.operations import build_supply

fleet = Fleet()
author = fleet.add_node("author")
board, crew_board = author.create_board("Division A"), author.create_board("crew")
author.commit_operations(build_supply(board), build_supply(crew_board))
tablet, mate = fleet.add_node("tablet"), fleet.add_node("mate")
for node in (tablet, mate):
    node.change_replica_set(join=[crew_board])
    (complete_meeting if IS_CONTROL else sync_own_boards)(node, author)
tablet.change_replica_set(join=[board])
complete_meeting(tablet, mate)
before = tablet.read_snapshot(include_properties=True)
complete_meeting(tablet, author)
after = tablet.read_snapshot(include_properties=True)
names = [snapshot["boards"].get(board, {}).get("name") for snapshot in (before, after)]
assert names[1] == "Division A", after
check_condition(
    before == after or tablet.read_events(before["cursor"]),
    f"the board's name changed from {names[0]!r} to {names[1]!r} at cursor {after['cursor']} without an event",
)
