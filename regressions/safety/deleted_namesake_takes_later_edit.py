"""Expected: an edit under 0.5.0 stays on a task of 0.3.0 that has moved to the board of a deleted namesake (I15, B2).
Without the fix: translation gives the edit to the deleted task, whose create is later, but whose values are gone.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_delete, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release, use_release_0_5

use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
origin, source, target, other = (archive.create_board() for _ in range(4))
archive.commit_operations(build_create(origin, "1", {"title": "first"}))
set_persistent_clocks(fleet, 60)
if not IS_CONTROL:
    archive.commit_operations(build_create(target, "1", {"title": "second"}))
    tablet = add_holder(fleet, "tablet", archive, target)
    archive.commit_operations(build_move(target, "1", other))
    set_persistent_clocks(fleet, 120)
    tablet.commit_operations(build_delete(target, "1"))
    sync_through(archive, tablet)
archive.commit_operations(build_move(origin, "1", other))
upgrade_nodes(archive, use_release=use_release_0_5)
archive.commit_operations(build_move(other, "1", source))
archive.commit_operations(build_move(source, "1", target))
archive.commit_operations(build_set(target, "1", status="done"))
expected = archive.read_items(target)
assert expected["1"]["fields"] == {"title": "first", "status": "done"}
upgrade_nodes(archive)
check_condition(archive.read_items(target) == expected, f"the archive shows {archive.read_items(target)}")
