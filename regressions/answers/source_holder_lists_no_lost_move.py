"""Expected: a holder of only the source lists the lost one of two concurrent moves that it shows.
Open: it lists none until a holder of the lost move's destination has repaired the task. The control has that repair.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, *destinations = (archive.create_board(name) for name in ("source", "first", "second"))
archive.commit_operations(build_create(source, "task"))
dispatcher = add_holder(fleet, "dispatcher", archive, source)
movers = [add_holder(fleet, f"mover-{index}", archive, source, board) for index, board in enumerate(destinations)]
for index, (mover, board) in enumerate(zip(movers, destinations, strict=True)):
    set_clocks(fleet, 60 * (index + 1))
    mover.commit_operations(build_move(source, "task", board))
for mover in movers:
    complete_meeting(dispatcher, mover)
if IS_CONTROL:
    sync_through(archive, dispatcher)
conflicts = dispatcher.send_request("GET", "/v1/conflicts")["conflicts"]
lost = [conflict["superseded_to"] for conflict in conflicts]
check_condition(lost == destinations[:1], f"the lost moves lead to {lost}, expected {destinations[:1]}")
