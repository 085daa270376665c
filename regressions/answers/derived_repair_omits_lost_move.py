"""Expected: two tablets with the same boards and transactions list the same lost moves after a meeting, as in 0.7.0.
Open: the tablet that got a lost move's mark before a later winner derives no new mark, and its peer publishes none.
So it omits that move until it meets an archive. The control imports the bundles in the same order.
"""

from support.bundles import export_bundle, import_bundle
from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = source, middle, last = sorted(archive.create_board(name) for name in "XYZ")
archive.commit_operations(build_create(source, "task"))
alice, carol = (add_holder(fleet, name, archive, *boards) for name in ("alice", "carol"))
bob = add_holder(fleet, "bob", archive, source, middle)
readers = [add_holder(fleet, f"reader-{index}", archive, *boards) for index in range(2)]
for index, (mover, origin, destination) in enumerate(
    [(alice, source, middle), (bob, source, middle), (carol, source, last), (alice, middle, last)]
):
    set_clocks(fleet, 60 * (index + 1))
    mover.commit_operations(build_move(origin, "task", destination))
alice_path, bob_path, carol_path = (f"{fleet.directory}/{name}.bundle" for name in ("alice", "bob", "carol"))
export_bundle(alice, alice_path)
export_bundle(carol, carol_path)
# Bob's bundle has a repair that marks his move as lost to Carol's.
import_bundle(bob, carol_path)
export_bundle(bob, bob_path)
paths = [alice_path, carol_path, bob_path]
for reader, ordered_paths in zip(readers, (paths, paths if IS_CONTROL else paths[::-1]), strict=True):
    for path in ordered_paths:
        import_bundle(reader, path)
complete_meeting(*readers)


def list_lost_moves(node):
    """Returns the indices of `superseded_to` and `winner` of each conflict."""
    return [[boards.index(conflict[key]) for key in ("superseded_to", "winner")] for conflict in node.list_conflicts()]


first, second = map(list_lost_moves, readers)
assert readers[0].read_snapshot()["boards"] == readers[1].read_snapshot()["boards"]
sync_through(archive, *readers)
final_lists = [list_lost_moves(node) for node in (archive, *readers)]
assert final_lists == [[[1, 2]]] * 3, final_lists
check_condition(first == second == [[1, 2]], f"after their meeting, the tablets list {first} and {second}")
