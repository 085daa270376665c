"""Expected: the history of a task of 0.3.0 has its transactions before and after it gets a birth (O16).
A tablet's log keeps untranslated operations, and release 0.5.0 has indexed an archive's log by their births.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_own_boards
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release, use_release_0_5

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, destination, other = (archive.create_board(name) for name in "XYZ")
archive.commit_operations(build_create(other, "other"))
add_holder(fleet, "holder", archive, other)
tablet = fleet.add_node("tablet")
tablet.change_replica_set(join=[source, destination])
sync_own_boards(tablet, archive)
expected = [tablet.commit_operations(build_create(source, "task"))]
expected.append(tablet.commit_operations(build_move(source, "task", destination)))
sync_own_boards(tablet, archive)
if not IS_CONTROL:
    use_release_0_5()
archive.kill()
archive.start().send_request("POST", "/v1/compact")
upgrade_nodes(*fleet.nodes)
for _ in range(2):
    for node in (archive, tablet):
        changes = node.send_request("GET", f"/v1/boards/{destination}/item/history?id=task")["changes"]
        listed = sorted(change["transaction"] for change in changes)
        check_condition(listed == sorted(expected), f"{node.name} lists {listed}, expected {expected}")
    expected.append(tablet.commit_operations(build_set(destination, "task", edit_count=len(expected))))
    sync_own_boards(tablet, archive)
