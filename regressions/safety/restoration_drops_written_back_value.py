"""Expected: a task that returns after an expired delete has the values that it had before, also those of a write-back
(B1, B3, I8).
An earlier fix: the write-back of a retried move carries its fields in a repair. After an expiry of 0.4.0, the archive's
search of its log ignores values that no client has written, and restores the retry's in their place.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_delete, build_move, build_set
from support.upgrades import upgrade_nodes, use_release_0_4, use_release_0_5

use_release_0_4()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
use_release_0_5()
boards = first, second, third = [archive.create_board(name) for name in ("first", "second", "third")]
archive.commit_operations(build_create(first, "task"))
tablet, mate, late = (add_holder(fleet, name, archive, *boards) for name in ("tablet", "mate", "late"))
request = build_set(first, "task", status="started"), build_move(first, "task", second)

backup = tablet.create_backup()
tablet.commit_operations(*request, request_id="start")
complete_meeting(tablet, archive)
# An uplink carries archived transactions trimmed.
complete_meeting(mate, archive, metered=True)
mate.commit_operations(build_set(second, "task", status="unsafe"), build_move(second, "task", first))
set_persistent_clocks(fleet, 600)
tablet.restore_backup(backup)
sync_through(mate, tablet)
if not IS_CONTROL:
    tablet.commit_operations(*request, request_id="start")
sync_through(archive, tablet, mate)
expected = archive.read_items(first)
assert expected["task"]["fields"] == {"status": "unsafe"}

set_persistent_clocks(fleet, 1_200)
mate.commit_operations(build_delete(first, "task"))
sync_through(archive, mate, tablet)
set_persistent_clocks(fleet, 1_800)
late.commit_operations(build_move(first, "task", third))
set_persistent_clocks(fleet, 9 * DAY_S)
archive.send_request("POST", "/v1/compact")
sync_through(archive, tablet, mate)
upgrade_nodes(*fleet.nodes)
sync_through(archive, late, tablet, mate)
items = archive.read_items(third)
check_condition(items == expected, f"the archive shows {items}, expected {expected}")
