"""Expected: an archive that has lost one board for good keeps later empty boards in each rebuild, and never shows the
lost one as empty (S11, S12, O21).
"""

import signal

from support.api import find_items
from support.case import check_condition
from support.damage import damage_state_row, get_database_path
from support.fleet import Fleet
from support.meetings import sync_through
from support.operations import build_supply

fleet = Fleet()
archive, retired, creator = fleet.add_node("archive", is_archive=True), *map(fleet.add_node, ("retired", "creator"))
lost_board = retired.create_board("lost")
retired.commit_operations(build_supply(lost_board))
sync_through(archive, retired)
archive.kill(signal.SIGTERM)
get_database_path(archive).unlink()
empty_board = creator.create_board("empty")
sync_through(archive.start(), creator)
for rebuild_count in (2, 3):
    archive.kill(signal.SIGTERM)
    damage_state_row(archive)
    lost_items, empty_items = find_items(archive.start(), lost_board), find_items(archive, empty_board)
    check_condition(
        lost_items != {} and empty_items == {},
        f"after {rebuild_count} rebuilds the lost board reads {lost_items}, and the empty one {empty_items}",
    )
