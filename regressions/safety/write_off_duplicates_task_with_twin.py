"""Expected: the write-off of a move that another move follows leaves the task on one board (I12, O11).
Once: if one transaction of 0.3.0 has created the id on two boards, the task stays on its first board and on its last.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = {name: archive.create_board(name) for name in ("first", "second", "third")}
first, second, third = boards.values()
other = archive.create_board("other")
archive.commit_operations(*(build_create(board, "task", {"title": "Evacuate"}) for board in (first, other)))
mover, crew = add_holder(fleet, "mover", archive, first, second), add_holder(fleet, "crew", archive, second, third)
upgrade_nodes(*fleet.nodes)
backup = archive.create_backup()
lost_id = mover.commit_operations(build_move(first, "task", second))
mover.sync_with(archive)
mover.kill()
crew.sync_with(archive, metered=True)
crew.commit_operations(build_move(second, "task", third))
archive.restore_backup(backup)
crew.sync_with(archive, metered=True)
fleet.request_write_off(lost_id, archive)
sync_through(archive, crew)
archive.send_request("POST", "/v1/compact")
names = [name for name, board in boards.items() if archive.read_items(board)]
check_condition(names == ["third"], f"the archive shows the task on {names}, expected only on third")
