"""Expected: two tablets with the same boards and transactions list the same conflicts after a meeting, as in 0.7.0.
Open: a derived repair marks the source only if its slot is due, which depends on the arrival order. So the tablets list
the lost move under different boards until they meet an archive. The control imports both bundles in the same order.
"""

from support.bundles import export_bundle, import_bundle
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
# The lowest board lists a conflict that several record.
boards = source, middle, last = sorted(archive.create_board(name) for name in "XYZ")
archive.commit_operations(build_create(source, "task"))
movers = alice, bob = [add_holder(fleet, name, archive, *boards) for name in ("alice", "bob")]
readers = [add_holder(fleet, f"reader-{index}", archive, source, middle) for index in range(2)]
for index, (mover, origin, destination) in enumerate(
    [(alice, source, middle), (bob, source, middle), (alice, middle, last)]
):
    set_clocks(fleet, 60 * (index + 1))
    mover.commit_operations(build_move(origin, "task", destination))
paths = [f"{fleet.directory}/{mover.name}.bundle" for mover in movers]
for mover, path in zip(movers, paths, strict=True):
    export_bundle(mover, path)
for reader, ordered_paths in zip(readers, (paths, paths if IS_CONTROL else paths[::-1]), strict=True):
    for path in ordered_paths:
        import_bundle(reader, path)
complete_meeting(*readers)


def list_conflict_boards(node):
    """Maps the id of each conflict to the indices of its `board`, `superseded_to` and `winner`."""
    keys = "board", "superseded_to", "winner"
    return {conflict["id"]: [boards.index(conflict[key]) for key in keys] for conflict in node.list_conflicts()}


first, second = map(list_conflict_boards, readers)
assert len(first) == 1 and first.keys() == second.keys(), (first, second)
assert readers[0].read_snapshot()["boards"] == readers[1].read_snapshot()["boards"]
sync_through(archive, *readers)
assert list_conflict_boards(readers[0]) == list_conflict_boards(readers[1]) == list_conflict_boards(archive)
check_condition(first == second, f"after their meeting, the tablets list {first} and {second}")
