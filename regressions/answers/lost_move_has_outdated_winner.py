"""Expected: a tablet that shows a task lists its lost moves with that board as the winner, as the archive does (B5,
I26). Once: a board that the task had passed through kept an earlier winner, and its record hid the current one.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, sync_through
from support.operations import build_create, build_move

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
# The lowest board lists a conflict that several record.
boards = passed, source, first, second, last = sorted(archive.create_board(name) for name in "VWXYZ")
archive.commit_operations(build_create(source, "task"))
alice, bob, carol = (add_holder(fleet, name, archive, *boards) for name in ("alice", "bob", "carol"))
reader = add_holder(fleet, "reader", archive, *([] if IS_CONTROL else [passed]), last)
alice.commit_operations(build_move(source, "task", first))
set_clocks(fleet, 60)
bob.commit_operations(build_move(source, "task", passed))
bob.commit_operations(build_move(passed, "task", second))
set_clocks(fleet, 120)
carol.commit_operations(build_move(source, "task", last))
sync_through(archive, alice, bob, reader)
sync_through(archive, carol, reader)


def list_lost_moves(node):
    conflicts = node.send_request("GET", "/v1/conflicts")["conflicts"]
    return sorted((boards.index(conflict["superseded_to"]), boards.index(conflict["winner"])) for conflict in conflicts)


assert list_lost_moves(archive) == [(2, 4), (3, 4)], list_lost_moves(archive)
check_condition(list_lost_moves(reader) == [(2, 4), (3, 4)], f"the tablet lists {list_lost_moves(reader)}")
