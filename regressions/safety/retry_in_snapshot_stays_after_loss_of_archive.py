"""Expected: a tablet that has joined with a retry in its snapshots excludes it, although the archive is gone (A5, G7).
Otherwise: it waits for a holder's snapshots, although the relay's log has the board's history.
"""

from support.case import IS_CONTROL, check_condition
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_add, build_supply
from support.restored_tablet import RestoredTablet

scenario = RestoredTablet()
archive, tablet, board = scenario.archive, scenario.tablet, scenario.boards[0]
scenario.mate.commit_operations(build_supply(board, "water", 40))
complete_meeting(scenario.mate, archive)
relay = scenario.fleet.add_node("relay")
complete_meeting(tablet, archive)
backup = tablet.create_backup()
tablet.commit_operations(build_add(board, "water", -3), request_id="request")
complete_meeting(relay, tablet)
if not IS_CONTROL:
    tablet.restore_backup(backup)
tablet.commit_operations(build_add(board, "water", -3), request_id="request")
complete_meeting(tablet, archive)
tablet.change_replica_set(leave=[board])
joiner = add_holder(scenario.fleet, "joiner", archive, board)
joiner.send_request("POST", "/v1/compact")
archive.kill()
sync_through(relay, tablet, joiner)
count = joiner.read_items(board)["water"]["counters"]["count"]
check_condition(count == 37, f"the joiner shows the count {count}, expected 37")
