"""Expected: a relay that meets an archive with a reset clock, which is then corrected, still brings a tablet the edit
that it has downloaded for it (G7, B2, R1, R16).
Without the fix: that meeting removes the archive's latest time, so the retention checkpoint is dated by the reset clock
and expires with the correction.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, EXPIRY_OPTIONS, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create

RESET_OFFSET_S = 0 if IS_CONTROL else -30 * DAY_S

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

relay.kill()
relay.options.append(f"--clock-offset-s={RESET_OFFSET_S}")
relay.start()
complete_meeting(relay, archive)
carried_bytes = relay.get_status()["relay_bytes"]
# Setting the clock runs the maintenance that is otherwise due within a minute.
relay.send_request("PUT", "/v1/clock", {"offset_s": RESET_OFFSET_S})
complete_meeting(relay, archive)
set_clocks_and_wait(fleet, 0)

for _ in range(3):
    complete_meeting(tablet, relay)
check_condition(
    "evacuate" in tablet.read_items(board),
    f"3 complete meetings did not bring the edit; the relay's relay_bytes fell from {carried_bytes} "
    f"to {relay.get_status()['relay_bytes']}",
)
