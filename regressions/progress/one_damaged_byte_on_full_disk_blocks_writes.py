"""Expected: local writes are always available (B6), and after a rebuild a tablet's created boards accept them (L22).
Without the fix: a tablet that has caught up on a full disk, and then has one damaged byte in its database, refuses
every write until its next meeting, although the rebuild has left space.
"""

import signal

from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting
from support.operations import build_draw, build_large_task, build_supply
from support.volumes import Volume

fleet = Fleet()
volume = Volume(fleet, "tablet", size_mib=64)
tablet, mate, archive = volume.node, fleet.add_node("mate"), fleet.add_node("archive", is_archive=True)
created_board, joined_board, other_board = tablet.create_board("created"), *map(mate.create_board, ("joined", "other"))
mate.commit_operations(build_supply(joined_board))
complete_join(tablet, mate, joined_board)
complete_meeting(tablet, archive)
if not IS_CONTROL:
    volume.fill_space()
    index = 0
    while not tablet.get_status()["disk"]["is_full"]:
        tablet.commit_operations(build_large_task(created_board, f"photo-{(index := index + 1)}", 20_000))
mate.commit_operations(build_supply(other_board), build_draw(joined_board, 1))
for node, peer in [(mate, archive), (mate, archive), (tablet, mate)]:
    complete_meeting(node, peer)
tablet.commit_operations(build_draw(joined_board, 2))
tablet.kill(signal.SIGTERM)
damage_state_row(tablet)
transaction_id = tablet.start().attempt_commit(build_supply(created_board))
fleet.close()
check_condition(transaction_id is not None, "a write on the tablet's own board is refused")
