"""Expected: sequential moves of one task are no conflict, also after a write-off and its reissue (I8, I26, O10).
0.5.0: every device lists two of three such moves as `superseded_move`, among them one that was never written off.
"""

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
boards = [tablet.create_board() for _ in range(4)]
tablet.commit_operations(build_create(boards[0], "task", {"title": "Clear road"}))
tablet.sync_with(archive)
offline_author = add_holder(fleet, "author", archive, *boards)
backup = archive.create_backup()
for index, mover in enumerate([tablet, offline_author, tablet]):
    set_persistent_clocks(fleet, 3600 * (index + 1))
    mover.commit_operations(build_move(boards[index], "task", boards[index + 1]))
    sync_through(archive, offline_author, tablet)
tablet.send_request("POST", "/v1/compact", {})
archive.restore_backup(backup)
sync_through(archive, tablet)
for row in [] if IS_CONTROL else archive.get_status()["missing"]:
    fleet.request_write_off(row["first"], archive)
sync_through(archive, tablet)
sync_through(archive, offline_author, tablet)

changes = send_query(archive, f"/v1/boards/{boards[3]}/item/history", id="task", exact="true")["changes"]
lost_moves = {node.name: [boards.index(row["superseded_to"]) for row in node.list_conflicts()] for node in fleet.nodes}
check_condition(
    not any(lost_moves.values()),
    f"the moves to these boards are listed as lost: {lost_moves}; history lists {[row['lost'] for row in changes]}",
)
