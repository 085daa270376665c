"""Expected: a relay that resumes its last time after eight days without power, downloads an edit and then has its
clock corrected, brings a tablet that edit (G7, B2, R1).
Once: the download is dated by the slow clock, so it expires with the correction.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, EXPIRY_OPTIONS, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_join, complete_meeting
from support.operations import build_create

OFFLINE_S = 8 * DAY_S
START_OFFSET_S = OFFLINE_S if IS_CONTROL else 0

fleet = Fleet()
archive, dispatcher = fleet.add_node("archive", is_archive=True), fleet.add_node("dispatcher")
board, relay_board = dispatcher.create_board("crew"), dispatcher.create_board("relay")
dispatcher.commit_operations(build_create(board, "task"))
complete_meeting(dispatcher, archive)
tablet = add_holder(fleet, "tablet", archive, board)
relay = fleet.add_node("relay", *EXPIRY_OPTIONS)
# The first maintenance, which is otherwise due 5 s after the start, begins the neighborhood's first period.
set_clocks_and_wait(fleet, 0)
complete_join(relay, archive, relay_board)
relay.kill(signal.SIGTERM)
set_clocks_and_wait(fleet, OFFLINE_S)
complete_meeting(tablet, archive)
dispatcher.commit_operations(build_create(board, "evacuate"))
complete_meeting(dispatcher, archive)

relay.options.append(f"--clock-offset-s={START_OFFSET_S}")
relay.start()
complete_meeting(tablet, relay)
complete_meeting(relay, archive)
# A day passes. Setting the clock also runs the maintenance.
relay.send_request("PUT", "/v1/clock", {"offset_s": START_OFFSET_S + DAY_S})
complete_meeting(relay, archive)
set_clocks_and_wait(fleet, OFFLINE_S + DAY_S)
relay.commit_operations(build_create(relay_board, "task"))

for _ in range(3):
    complete_meeting(tablet, relay)
check_condition("evacuate" in tablet.read_items(board), "3 complete meetings did not bring the edit")
