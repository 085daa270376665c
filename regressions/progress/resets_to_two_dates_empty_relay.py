"""Expected: a relay whose clock is reset at each of two starts, to two different dates, still brings a tablet the edit
that it has downloaded for it (G7, B2, R1, R16).
Once: the difference of the two dates counts as elapsed time, so the removed archive time expires at the second start.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, EXPIRY_OPTIONS, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create

RESET_OFFSETS_S = (-30 * DAY_S, (-30 if IS_CONTROL else -20) * DAY_S)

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

for index, offset_s in enumerate(RESET_OFFSETS_S):
    relay.options = [*EXPIRY_OPTIONS, f"--clock-offset-s={offset_s}"]
    relay.kill(signal.SIGTERM)
    relay.start()
    complete_meeting(relay, archive)
    # Three hours pass. Setting the clock also runs the maintenance.
    relay.send_request("PUT", "/v1/clock", {"offset_s": offset_s + 3 * 3_600})
    complete_meeting(relay, archive)
    set_clocks_and_wait(fleet, 0)
    relay.commit_operations(build_create(relay_board, f"task-{index}"))

for _ in range(3):
    complete_meeting(tablet, relay)
check_condition("evacuate" in tablet.read_items(board), "3 complete meetings did not bring the edit")
