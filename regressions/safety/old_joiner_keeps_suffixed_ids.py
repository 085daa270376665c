"""Expected: a tablet of release 0.4.0 that joins from an upgraded holder gets every item (B3, B5, B11).
0.4.0: it drops those that sort between an id and its suffixed form.
"""

from support.case import check_condition
from support.damaged_boards import create_suffixed_board
from support.fleet import Fleet
from support.meetings import add_holder
from support.upgrades import use_release_0_4

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = create_suffixed_board(fleet, archive)
use_release_0_4()
joiner = add_holder(fleet, "joiner", archive, board)
missing_ids = sorted(archive.read_items(board).keys() - joiner.read_items(board).keys())
check_condition(not missing_ids, f"the joiner lacks the items {missing_ids}")
