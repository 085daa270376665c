"""Expected: an archive of release 0.4.0 learns every board name from a tablet that it dials (R26, B2). An earlier fix:
the tablet offers the same first 256 ranges of its directory in each meeting, and the rest arrives after the archive has
chosen its requests. The archive never gets the other names.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.upgrades import use_release_0_4

BOARD_COUNT = 200 if IS_CONTROL else 300

fleet = Fleet()
creator, courier = fleet.add_node("creator"), fleet.add_node("courier")
# Each run gives another range of ids, as the tablets of a fleet do.
for index in range(BOARD_COUNT):
    creator.create_board(f"board {index}")
    creator.kill()
    creator.start()
complete_meeting(creator, courier)
use_release_0_4()
archive = fleet.add_node("archive", is_archive=True)
for _ in range(10):
    complete_meeting(archive, courier)
name_count = len(archive.send_request("GET", "/v1/boards")["boards"])
fleet.close()
check_condition(name_count == BOARD_COUNT, f"after 10 meetings the archive has {name_count} of {BOARD_COUNT} names")
