"""Expected: an archive that loses its disk refills through an upgraded relay of 0.4.0, which has also carried the
requests of 16 restored tablets (G12, R26).
0.4.0: a relay keeps 16 requests for good, even closed ones, and then refuses the archive's.
"""

from support.api import find_active_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting
from support.operations import build_draw, build_supply
from support.upgrades import upgrade_nodes, use_release_0_4

fleet = Fleet()
archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
use_release_0_4()
courier = fleet.add_node("courier")
courier.create_board("courier")
upgrade_nodes(courier)
for index in range(15 if IS_CONTROL else 16):
    tablet = fleet.add_node(f"tablet-{index}")
    own_board = tablet.create_board(tablet.name)
    backup = tablet.create_backup()
    tablet.commit_operations(build_supply(own_board))
    complete_meeting(tablet, archive)
    tablet.restore_backup(backup)
    for _ in range(3):
        complete_meeting(courier, archive, metered=True)
        for _ in range(2):
            tablet.sync_with(courier)
    tablet.kill()

backup, board = archive.create_backup(), author.create_board()
author.commit_operations(build_supply(board))
complete_meeting(author, archive)
complete_meeting(courier, archive, metered=True)
courier.send_request("POST", "/v1/compact", {})
archive.restore_backup(backup)
author.commit_operations(build_draw(board, 1))
for _ in range(6):
    courier.sync_with(author, metered=True)
    courier.sync_with(archive, metered=True)
count = find_active_count(archive, board)
fleet.close()
check_condition(count == 39, f"after 6 round trips the archive shows {count}, expected 39")
