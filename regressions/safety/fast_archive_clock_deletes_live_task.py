"""Expected: a move beats a concurrent delete that is 10 minutes older, whatever the archive's clock says (G7, G5, I8,
B1).
0.4.0: the archive's clock is 8 days ahead for a moment. It expires the delete, and the moved task disappears
everywhere.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
deleter = fleet.add_node("deleter")
mover = fleet.add_node("mover")
source, destination = deleter.create_board("source"), mover.create_board("destination")
task = {"board": source, "item": "task"}
deleter.commit_operations({"op": "create", **task, "fields": {"title": "Evacuate"}})
mover.sync_with(deleter, join=[source])
deleter.commit_operations({"op": "delete", **task})
deleter.sync_with(archive)
set_clocks(fleet, 600)
mover.commit_operations({"op": "move", **task, "to": destination})
if not IS_CONTROL:
    archive.send_request("PUT", "/v1/clock", {"offset_s": 8 * DAY_S})
# `compact` only spares the wait for the archive's next maintenance.
archive.send_request("POST", "/v1/compact")
set_clocks(fleet, 1_200)
for tablet in (mover, deleter) * 3:
    tablet.sync_with(archive)
results = [node.read_items(destination).get("task", {}).get("fields") for node in (archive, mover)]
check_condition(results == [{"title": "Evacuate"}] * 2, f"archive and mover show the task's fields as {results}")
