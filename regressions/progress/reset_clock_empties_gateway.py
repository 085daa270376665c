"""Expected: a gateway that starts with a reset clock, which is then corrected, still brings a tablet the edit that it
has downloaded for it (G7, B2, R1, R18, R19).
0.4.0: the reset makes it drop its boards, and the correction makes it drop all history.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, EXPIRY_OPTIONS, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create

RESET_OFFSET_S = 0 if IS_CONTROL else -30 * DAY_S

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
dispatcher, gateway = fleet.add_node("dispatcher"), fleet.add_node("gateway", *EXPIRY_OPTIONS)
board = dispatcher.create_board()
dispatcher.commit_operations(build_create(board, "task"))
complete_meeting(dispatcher, archive)
tablet = add_holder(fleet, "tablet", archive, board)
complete_meeting(tablet, gateway)
dispatcher.commit_operations(build_create(board, "evacuate"))
complete_meeting(dispatcher, archive)
for _ in range(2):
    complete_meeting(gateway, archive, metered=True)
carried_bytes = gateway.get_status()["relay_bytes"]

gateway.kill()
gateway.options.append(f"--clock-offset-s={RESET_OFFSET_S}")
gateway.start()
# Setting the clock runs the maintenance that is otherwise due within a minute.
gateway.send_request("PUT", "/v1/clock", {"offset_s": RESET_OFFSET_S})
time.sleep(1)
set_clocks_and_wait(fleet, 0)

for _ in range(3):
    complete_meeting(tablet, gateway)
check_condition(
    "evacuate" in tablet.read_items(board),
    f"3 complete meetings did not bring the edit; the gateway's relay_bytes fell from {carried_bytes} "
    f"to {gateway.get_status()['relay_bytes']}",
)
