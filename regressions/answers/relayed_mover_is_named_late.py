"""Expected: a lost move names its author as soon as a relay has brought it (I26).
0.5.0: the relay learns only then that the name is needed, and brings it on its next round trip.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = source, losing, winning = [archive.create_board() for _ in range(3)]
archive.commit_operations(build_create(source, "task"))
mover, crew = add_holder(fleet, "mover", archive, *boards), add_holder(fleet, "crew", archive, losing)
relay = add_holder(fleet, "relay", archive, archive.create_board())
relay.sync_with(crew)
mover.commit_operations(build_move(source, "task", losing))
archive.send_request("PUT", "/v1/clock", {"offset_s": 60})
archive.commit_operations(build_move(source, "task", winning))
sync_through(archive, mover)
relay.sync_with(archive)
relay.sync_with(crew)
if IS_CONTROL:
    crew.sync_with(mover)
(conflict,) = crew.send_request("GET", "/v1/conflicts?include_causes=true")["conflicts"]
name = conflict["cause"]["device_name"]
check_condition(name == "mover", f"the name of the move's author is {name!r}")
