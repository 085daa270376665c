"""Expected: with --no-coalescing the change stream lists every transaction id within the archive's retention (R6).
A tablet that meets a crew mate without that history twice before an archive takes the mate's snapshots, and lists the
ids later. 0.5.0: it never lists them.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_own_boards
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, dispatcher = fleet.add_node("archive", is_archive=True), fleet.add_node("dispatcher")
mate, board = fleet.add_node("mate"), dispatcher.create_board()
dispatcher.commit_operations(build_supply(board))
complete_meeting(dispatcher, archive)
tablet = fleet.add_node("tablet", "--no-coalescing")
tablet.change_replica_set(join=[board])
complete_meeting(tablet, archive)
cursor = tablet.read_snapshot()["cursor"]
transaction_ids = [dispatcher.commit_operations(build_draw(board, 1)) for _ in range(10)]
complete_meeting(dispatcher, archive)
mate.change_replica_set(join=[board])
sync_own_boards(mate, archive)

for peer in (mate, archive) if IS_CONTROL else (mate, mate, archive):
    complete_meeting(tablet, peer)
assert tablet.read_items(board) == archive.read_items(board)
key = "transactions" if IS_CONTROL else "earlier_transactions"
events = tablet.read_events(cursor)
complete_meeting(tablet, archive)
assert tablet.read_events(cursor) == events
listed_ids = [listed for event in events for listed in event["transactions"] + event.get("earlier_transactions", [])]
check_condition(
    listed_ids == transaction_ids == [listed for event in events for listed in event.get(key, [])],
    f"the events are {events}, expected each of {transaction_ids} once under {key}",
)
