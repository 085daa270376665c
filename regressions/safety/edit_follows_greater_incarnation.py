"""Expected: an edit of 0.3.0 stays on the task that its board showed, also if a namesake there has the later create.
Release 0.3.0 showed the task with the greater incarnation, and translation chose the later create.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_create, build_delete, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release

use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, target, other = boards = [archive.create_board() for _ in range(3)]
# A create after a delete starts an incarnation, and so does a move to a board that its transaction vacates.
archive.commit_operations(build_create(source, "recreated", {"title": "deleted"}))
archive.commit_operations(build_delete(source, "recreated"))
for item in ("recreated", "exchanged"):
    archive.commit_operations(build_create(source, item, {"title": f"first {item}"}))
    if not IS_CONTROL:
        archive.commit_operations(build_create(target, item, {"title": f"second {item}"}))
archive.commit_operations(build_move(source, "recreated", target))
departures = [] if IS_CONTROL else [build_move(target, "exchanged", other)]
archive.commit_operations(*departures, build_move(source, "exchanged", target))
for item in ("recreated", "exchanged"):
    assert archive.read_items(target)[item]["fields"] == {"title": f"first {item}"}
    archive.commit_operations(build_set(target, item, status="done"))
upgrade_nodes(archive)
tasks = [item["fields"] for board in boards for item in archive.read_items(board).values()]
edited = sorted(fields["title"] for fields in tasks if "status" in fields)
check_condition(edited == ["first exchanged", "first recreated"], f"the edits are on {edited}")
