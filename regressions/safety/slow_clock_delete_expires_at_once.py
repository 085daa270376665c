"""Expected: a move beats a concurrent delete that is earlier by both authors' clocks and in real time, if both reach
the archive within two hours (G7, G8, I8, I21).
0.4.0: if the deleter's clock is 30 days slow, the archive expires the delete at its next maintenance, and the task is
lost. The age of a delete is taken from its stamp, not from its arrival.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_delete, build_move

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source, target = archive.create_board("X"), archive.create_board("Y")
archive.commit_operations(build_create(source, "task", {"title": "Evacuate school"}))
dispatcher = add_holder(fleet, "dispatcher", archive, source, target)
crew = add_holder(fleet, "crew", archive, source)
set_clocks(fleet, 8 * DAY_S)
sync_through(archive, dispatcher, crew)
if not IS_CONTROL:
    crew.send_request("PUT", "/v1/clock", {"offset_s": -22 * DAY_S})
crew.commit_operations(build_delete(source, "task"))
sync_through(archive, crew)
# `compact` only spares the wait for the archive's next maintenance.
archive.send_request("POST", "/v1/compact")
set_clocks(fleet, 8 * DAY_S + 3_600)
dispatcher.commit_operations(build_move(source, "task", target))
sync_through(archive, dispatcher, crew)
check_condition("task" in archive.read_items(target), "a delete from one hour ago has beaten a later move")
