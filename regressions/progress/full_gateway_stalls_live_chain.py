"""Expected: an edit follows a chain of live sessions through a gateway whose disk has been full (B2).
Once: the gateway had dropped that history, and the tablet behind a relay held back all later edits for 20 minutes.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards
from support.operations import build_create, build_large_task
from support.testbed import wait_until
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "gateway", 96)
gateway, archive = volume.node, fleet.add_node("archive", is_archive=True)
board, crew_board = archive.create_board(), archive.create_board("crew")
dispatcher = add_holder(fleet, "dispatcher", archive, board, crew_board)
relay, tablet = add_holder(fleet, "relay", archive, crew_board), add_holder(fleet, "tablet", archive, board)
complete_meeting(tablet, relay)
for peer in (archive, relay, archive):
    complete_meeting(gateway, peer)
dispatcher.commit_operations(build_create(board, "order"), build_create(crew_board, "first"))
complete_meeting(dispatcher, archive)
complete_meeting(gateway, archive, metered=True)
sync_own_boards(relay, gateway)
if not IS_CONTROL:
    volume.fill_space()
    dispatcher.commit_operations(*(build_large_task(crew_board, f"photo-{index}", 200_000) for index in range(4)))
    complete_meeting(dispatcher, archive)
    gateway.sync_with(archive, metered=True)
    assert wait_until(lambda: gateway.get_status()["disk"]["is_full"], 60) is not None
    volume.free_space()
    gateway.kill()
    gateway.start()
dispatcher.commit_operations(build_create(board, "later"))
complete_meeting(dispatcher, archive)
gateway.sync_with(archive, live=True, metered=True)
relay.sync_with(gateway, live=True)
tablet.sync_with(relay, live=True)
has_edits = wait_until(lambda: {"order", "later"} <= tablet.read_items(board).keys(), 120) is not None
check_condition(has_edits, f"the tablet shows {list(tablet.read_items(board))}")
