"""Expected: an accepted count is listed again if it changes further, also back to the accepted value (I27).
The control makes the crew's two additions after the accepted draw.
"""

import contextlib

from support.api import accept_conflicts, read_count
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_add, build_supply

with contextlib.closing(Fleet()) as fleet:
    archive = fleet.add_node("archive", is_archive=True)
    board = archive.create_board("Cache")
    archive.commit_operations(build_supply(board, count=4))
    supplier, crew = (add_holder(fleet, name, archive, board) for name in ("supplier", "crew"))

    def commit_additions():
        supplier.commit_operations(build_add(board, "hose", 10))
        crew.commit_operations(build_add(board, "hose", -10))

    if not IS_CONTROL:
        commit_additions()
    set_clocks(fleet, 3600)
    archive.commit_operations(build_add(board, "hose", -5))
    accept_conflicts(archive)
    set_clocks(fleet, 7200)
    if IS_CONTROL:
        commit_additions()
    sync_through(archive, supplier)
    assert read_count(archive, board) == 9
    sync_through(archive, crew)
    assert read_count(archive, board) == -1
    check_condition(archive.list_conflicts(), "the count has fallen from 9 to -1, and no conflict is listed")
