"""Expected: after concurrent moves and edits within the limits, a task is on one board, with the edits (I8, I9, I12,
I13).
0.4.0: a repair lists every field name once for each board, and one above 8 MiB is silently dropped. The archive then
shows the task on two boards for good, and one copy lacks the edits.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet

EDITOR_COUNT, FIELD_COUNT = 12, 1_000
NAME_LENGTH = 128 if IS_CONTROL else 256

fleet = Fleet()
archive = fleet.add_node("hq", is_archive=True)
source, *destinations = boards = [archive.create_board(name) for name in ("source", "north", "south")]
archive.commit_operations({"op": "create", "board": source, "item": "task", "fields": {"status": "open"}})
movers = [fleet.add_node(f"mover-{index}") for index in range(2)]
editors = [fleet.add_node(f"editor-{index}") for index in range(EDITOR_COUNT)]
for tablet in movers + editors:
    assert tablet.sync_with(archive, join=boards)["complete"]
for tablet, destination in zip(movers, destinations, strict=False):
    tablet.commit_operations({"op": "move", "board": source, "item": "task", "to": destination})
for tablet in editors:
    fields = {f"{tablet.name}-{index}".ljust(NAME_LENGTH, "x"): index for index in range(FIELD_COUNT)}
    tablet.commit_operations({"op": "set", "board": source, "item": "task", "fields": {"status": "done", **fields}})
for tablet in editors + 3 * (movers + editors[:1]):
    assert tablet.sync_with(archive, relay=False)["complete"]

snapshot = archive.read_snapshot()["boards"]
copies = [state["items"]["task"]["fields"] for state in snapshot.values() if "task" in state["items"]]
summary = [(fields["status"], len(fields)) for fields in copies]
expected = [("done", EDITOR_COUNT * FIELD_COUNT + 1)]
check_condition(
    summary == expected,
    f"the archive shows the task with (status, field count) {summary}, expected {expected}",
)
