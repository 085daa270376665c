"""Expected: the round trip that brings a stale tablet's boards also brings the board that it joins (R10).
0.7.0: its request omits a joining board of which it has any snapshot, even one that no history can complete.
In the control the tablet has no snapshot of that board.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, add_tablet_without_history, complete_meeting, sync_own_boards
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, depot = fleet.add_node("archive", is_archive=True), fleet.add_node("depot")
boards = crew_board, joined_board = [depot.create_board() for _ in range(2)]


def archive_draws():
    depot.commit_operations(*(build_draw(board, 1) for board in boards))
    complete_meeting(depot, archive)


depot.commit_operations(*map(build_supply, boards))
complete_meeting(depot, archive)
old_holder = add_tablet_without_history(fleet, "old-holder", archive, joined_board)
archive_draws()
archive.send_request("POST", "/v1/compact")
tablet = add_tablet_without_history(fleet, "tablet", archive, crew_board)
tablet.change_replica_set(join=[joined_board])
if not IS_CONTROL:
    sync_own_boards(tablet, old_holder)

archive_draws()
archive.send_request("POST", "/v1/compact")
relay, courier = (add_holder(fleet, name, archive) for name in ("relay", "courier"))
set_clocks_and_wait(fleet, 5 * DAY_S)
complete_meeting(tablet, relay)
status = tablet.get_status()
assert status["needs_snapshots"] and status["joining_board_count"] == 1, status

for node, peer in [(tablet, relay), (courier, relay), (courier, archive), (courier, relay), (tablet, relay)]:
    complete_meeting(node, peer, metered=peer is archive)
status = tablet.get_status()
fleet.close()
assert not status["needs_snapshots"], status
check_condition(status["joining_board_count"] == 0, "the tablet is current, but still joins its board")
