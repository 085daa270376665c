"""Expected: a saved count survives a concurrent create of its supply that lacks that counter (B1, I11).
An undone fix: the imported count becomes 0, so the draws from it leave a negative count.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_draw, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board("Cache")
crew = add_holder(fleet, "crew", archive, board)
archive.send_request(
    "POST", "/v1/transactions" + ("" if IS_CONTROL else "?is_import=true"), {"ops": [build_supply(board)]}
)
archive.commit_operations(build_draw(board, 3))
set_clocks(fleet, DAY_S)
crew.commit_operations(build_create(board, "hose", counters={"damaged": 1}))
sync_through(archive, crew)
counters = archive.read_items(board)["hose"]["counters"]
check_condition(counters == {"count": 37, "damaged": 1}, f"the counters are {counters}")
