"""Expected: a move or a create that beats an expired delete never shows an incomplete item (I13, I22). The task and the
supply are pending, and are whole once an archive has restored their values.
0.5.0: the supply is shown without its older field.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_add, build_create, build_delete, build_move, build_set

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = source, destination = [archive.create_board(name) for name in ("source", "destination")]
archive.commit_operations(build_create(source, "task"))
holder, late = (add_holder(fleet, name, archive, *boards) for name in ("holder", "late"))
holder.commit_operations(
    build_set(source, "task", note="kept"), build_create(destination, "hose", {"note": "kept"}, {"count": 1})
)
holder.commit_operations(build_delete(source, "task"), build_delete(destination, "hose"))
sync_through(archive, holder)
set_clocks(fleet, (1 if IS_CONTROL else 8) * DAY_S)
archive.send_request("POST", "/v1/compact")
sync_through(archive, holder)
late.commit_operations(build_move(source, "task", destination), build_create(destination, "hose", {}, {"count": 2}))


def read_fields():
    return {key: item["fields"] for key, item in holder.read_items(destination).items()}


sync_through(holder, late, must_complete=False)
holder.commit_operations(build_add(destination, "hose", 3))
expected = {"task": {"note": "kept"}, "hose": {"note": "kept"}}
if IS_CONTROL:
    check_condition(read_fields() == expected, f"before it meets the archive, the holder shows {read_fields()}")
else:
    state = holder.read_snapshot(boards=[destination])["boards"][destination]
    task = {"fields": {}, "missing_fields": ["note"], "waiting_for": []}
    pending = {"task": task, "hose": {**task, "counters": {"count": 5}}}
    check_condition(state == {"items": {}, "pending": pending}, f"before it meets the archive, the holder has {state}")
sync_through(archive, holder, late)
for node in (archive, holder, late):
    state = node.read_snapshot(boards=[destination])["boards"][destination]
    fields = {key: item["fields"] for key, item in state["items"].items()}
    check_condition(
        fields == expected and state["items"]["hose"]["counters"] == {"count": 5} and not state.get("pending"),
        f"after the archive's repair, {node.name} has {state}",
    )
