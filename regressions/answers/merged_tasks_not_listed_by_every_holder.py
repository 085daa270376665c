"""Expected: holders with the same transactions list the same `duplicate_id` conflicts (B5, I17).
Once: two tasks that one transaction of 0.3.0 created merge on a board. A holder that applies an edit between their
arrivals no longer has the value that tells them apart, and lists no conflict.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = board_w, board_x, board_y = [archive.create_board(name) for name in "WXY"]
archive.commit_operations(
    build_create(board_w, "1", {"title": "first"}), build_create(board_x, "1", {"title": "second"})
)
alice, bob = (add_holder(fleet, name, archive, *boards) for name in ("alice", "bob"))
upgrade_nodes(*fleet.nodes)
alice.commit_operations(build_move(board_w, "1", board_y))
alice.commit_operations(build_set(board_y, "1", title="first, edited"))
set_clocks(fleet, 60)
bob.commit_operations(build_move(board_x, "1", board_y))
sync_through(alice, bob)
types = {node.name: [conflict["type"] for conflict in node.list_conflicts()] for node in (alice, bob)}
check_condition(all(listed == ["duplicate_id"] for listed in types.values()), f"the conflicts are {types}")
