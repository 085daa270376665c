"""Expected: a tablet that has joined with a repeated draw in its snapshots counts it once when it learns of the first
commit, although no device that it meets has the board's history (A5, G7). In the control the tablet is not restored.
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
tablet.send_request("POST", "/v1/compact")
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
counts = [joiner.read_items(board)["water"]["counters"]["count"]]
joiner.kill()
counts.append(joiner.start().read_items(board)["water"]["counters"]["count"])
archive.start()
sync_through(archive, relay, joiner)
counts.append(joiner.read_items(board)["water"]["counters"]["count"])
check_condition(counts == [37] * 3, f"the joiner shows the counts {counts}, expected 37")
