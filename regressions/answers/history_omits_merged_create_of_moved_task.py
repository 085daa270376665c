"""Expected: an archive's history has every change of a task, and `last_change` names the latest (O16, O17, A13).
Without the fix: if one transaction created and moved the task, neither has what another device wrote on the board of
its create.
"""

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
intake, north = archive.create_board("Intake"), archive.create_board("North")
crew = add_holder(fleet, "crew", archive, intake)
crew.commit_operations(build_create(intake, "t1", {"status": "open"}))
set_clocks(fleet, 60)
operations = [build_create(intake, "t1", {"status": "assigned"}), build_move(intake, "t1", north)]
for group in [[operation] for operation in operations] if IS_CONTROL else [operations]:
    archive.commit_operations(*group)
set_clocks(fleet, 120)
edit = crew.commit_operations(build_set(intake, "t1", status="done"))
sync_through(archive, crew)

item = send_query(archive, f"/v1/boards/{north}/item", id="t1")
assert item["fields"] == {"status": "done"}, item
history = send_query(archive, f"/v1/boards/{north}/item/history", id="t1")
listed = [change["transaction"] for change in history["changes"]]
check_condition(
    edit in listed and item["last_change"]["transaction"] == edit,
    f"{edit} wrote the status, but the history is {listed} with is_complete {history['is_complete']}, "
    f"and last_change is {item['last_change']}",
)
