"""Expected: if a concurrent, later create beats the delete of a supply, the deleting transaction's draw counts.
Open: release 0.6.0 has committed that transaction, and has stored only its delete. In the control this release does.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_add, build_create, build_delete
from support.upgrades import upgrade_nodes, use_release_0_6

if not IS_CONTROL:
    use_release_0_6()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
first, second = (add_holder(fleet, name, archive, board) for name in ("first", "second"))
first.commit_operations(build_create(board, "hose", {}, {"count": 40}))
first.commit_operations(build_add(board, "hose", -30), build_delete(board, "hose"))
upgrade_nodes(*fleet.nodes)
set_clocks(fleet, 60)
second.commit_operations(build_create(board, "hose", {}, {"count": 40}))
sync_through(archive, first, second)
counts = [node.read_items(board)["hose"]["counters"]["count"] for node in fleet.nodes]
check_condition(counts == [10] * 3, f"the devices show the counts {counts}, expected 10")
