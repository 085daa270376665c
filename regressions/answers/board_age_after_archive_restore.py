"""Expected: `current_as_of_s` is not later than the time at which the only archive had an edit that the tablet lacks
(O21).
0.4.0: a meeting with the restored archive brings no data, but sets the age to the present.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import Fleet
from support.operations import build_draw, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
author, tablet, relay = (fleet.add_node(name) for name in ("author", "tablet", "relay"))
board = author.create_board()
relay.create_board("other")
author.commit_operations(build_supply(board))
author.sync_with(archive)
tablet.change_replica_set(join=[board])
tablet.sync_with(archive)
backup = archive.create_backup()
set_persistent_clocks(fleet, 3600)
author.commit_operations(build_draw(board, 30))
author.sync_with(archive)
archived_s = archive.get_status()["now_s"]
# The tablet hears that the archive has a further transaction, but does not get it.
relay.sync_with(archive, metered=True)
tablet.sync_with(relay)
assert read_count(tablet, board) == 40 and tablet.get_status()["current_as_of_s"] < archived_s
set_persistent_clocks(fleet, 2 * DAY_S)
if not IS_CONTROL:
    archive.restore_backup(backup)
for _ in range(2):
    tablet.sync_with(archive, metered=True)
count, age_s = read_count(tablet, board), tablet.get_status()["current_as_of_s"]
print("missing on the archive:", archive.get_status()["missing"], archive.send_request("GET", "/v1/devices"))
check_condition(
    count == 10 or age_s <= archived_s,
    f"the tablet shows {count} instead of 10, and is current as of {age_s - archived_s} s after the draw was archived",
)
