"""Expected: `ridgesync_stale_devices` counts a tablet that has been silent for five days since a clock was corrected.

In the faulty release a contact kept the date of the archive's fast clock, and counted as fresh until that date.
The control's clock is right.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks_and_wait
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.send_request("PUT", "/v1/clock", {"offset_s": 0 if IS_CONTROL else 365 * DAY_S})
add_holder(fleet, "lost", archive, board).kill()
set_clocks_and_wait(fleet, 0)
other = add_holder(fleet, "other", archive, board)
set_clocks_and_wait(fleet, 5 * DAY_S)
complete_meeting(other, archive)
lines = archive.send_request("GET", "/metrics", is_json=False).splitlines()
assert "ridgesync_known_devices 2" in lines
line = next(line for line in lines if line.startswith('ridgesync_stale_devices{older_than_seconds="172800"}'))
check_condition(line.endswith(" 1"), f"the metrics have {line!r}, expected 1")
