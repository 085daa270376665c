"""Expected: a holder of every board merges a move or a create of any age without an archive (I13, I22).
Open: if it beats an expired delete, the task is pending and the supply lacks a field until an archive restores them.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_delete, build_move, build_set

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
fields, expected = read_fields(), {"task": {"note": "kept"}, "hose": {"note": "kept"}}
sync_through(archive, holder)
assert read_fields() == expected
check_condition(fields == expected, f"before it meets the archive, the holder shows {fields}")
