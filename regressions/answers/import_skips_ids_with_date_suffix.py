"""Expected: an import creates the items that are missing (C12, C16). Before the fix: an id that ends in `~` and a date
counts as a suffixed id. `patrol~20260802` is skipped because another board has `patrol~20260801`, with the false
warning that another board has a task with this id.
"""

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

ids = [f"patrol{'-' if IS_CONTROL else '~'}2026080{day}" for day in (1, 2)]
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
for index, item in enumerate(ids):
    result = run_cli(archive, "import", "-", stdin=f"board,item,title\nDay {index},{item},Patrol\n")
stored_ids = sorted(item for board in archive.read_snapshot()["boards"].values() for item in board["items"])
fleet.close()
check_condition(stored_ids == ids, f"the boards have {stored_ids}, expected {ids}: {result.stderr!r}")
