"""Expected: an archive's history of a task follows it across moves, and has no change of an unrelated item (O16, O17).
0.4.0: after a task of 0.3.0 moves to a board that once had another item with its id, its history ends at that move.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.upgrades import upgrade_nodes, use_previous_release

if not IS_CONTROL:
    use_previous_release()
fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
source, destination = tablet.create_board("source"), tablet.create_board("destination")
tablet.commit_operations({"op": "create", "board": destination, "item": "1", "fields": {"title": "Refuel"}})
tablet.commit_operations({"op": "delete", "board": destination, "item": "1"})
ids = [
    tablet.commit_operations({"op": "create", "board": source, "item": "1", "fields": {"title": "Evacuate"}}),
    tablet.commit_operations({"op": "set", "board": source, "item": "1", "fields": {"crew": "Crew 1"}}),
]
tablet.sync_with(archive)
upgrade_nodes(archive, tablet)
ids.append(tablet.commit_operations({"op": "move", "board": source, "item": "1", "to": destination}))
ids.append(tablet.commit_operations({"op": "set", "board": destination, "item": "1", "fields": {"crew": "Crew 2"}}))
tablet.sync_with(archive)
omitted = {}
for name, board in (("source", source), ("destination", destination)):
    history = archive.send_request("GET", f"/v1/boards/{board}/item/history?id=1")
    print(
        name,
        history["is_complete"],
        [(change["transaction"], change["ops"]) for change in history["changes"]],
    )
    omitted[name] = [id for id in ids if all(change["transaction"] != id for change in history["changes"])]
check_condition(not any(omitted.values()), f"of the task's transactions {ids}, the histories by board omit {omitted}")
