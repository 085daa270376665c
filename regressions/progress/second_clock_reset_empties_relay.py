"""Expected: a relay whose clock is reset at each of two starts, and then corrected, still brings a tablet the edit that
it has downloaded for it (G7, B2, R1, R16).
Without the fix: the second reset replaces the removed archive time by one that the first reset clock has limited. The
retention checkpoint then has the reset time, and expires with the correction.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, EXPIRY_OPTIONS, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create

RESET_OFFSET_S = -30 * DAY_S

fleet = Fleet()
archive, dispatcher = fleet.add_node("archive", is_archive=True), fleet.add_node("dispatcher")
board, relay_board = dispatcher.create_board("crew"), dispatcher.create_board("relay")
dispatcher.commit_operations(build_create(board, "task"))
complete_meeting(dispatcher, archive)
tablet = add_holder(fleet, "tablet", archive, board)
relay = add_holder(fleet, "relay", archive, relay_board, options=EXPIRY_OPTIONS)
complete_meeting(tablet, relay)
dispatcher.commit_operations(build_create(board, "evacuate"))
complete_meeting(dispatcher, archive)
complete_meeting(relay, archive)

relay.options.append(f"--clock-offset-s={RESET_OFFSET_S}")
for _ in range(1 if IS_CONTROL else 2):
    relay.kill()
    relay.start()
    complete_meeting(relay, archive)
    # Three hours pass. Setting the clock also runs the maintenance.
    relay.send_request("PUT", "/v1/clock", {"offset_s": RESET_OFFSET_S + 3 * 3_600})
    complete_meeting(relay, archive)
set_clocks_and_wait(fleet, 0)

for _ in range(3):
    complete_meeting(tablet, relay)
check_condition("evacuate" in tablet.read_items(board), "3 complete meetings did not bring the edit")
