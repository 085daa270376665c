"""Expected: an item that concurrent writes took above 512 KiB accepts the removal of a field (I25).
0.4.0: removing a text shorter than 8 B fails with `limit_exceeded`, because a tombstone counts as 8 B.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_set

fleet = Fleet()
alice = fleet.add_node("alice")
board = alice.create_board()
alice.commit_operations(build_create(board, "task", {"status": "open", "first": "a" * 200_000}))
bob = add_holder(fleet, "bob", alice, board)
alice.commit_operations(build_set(board, "task", second="b" * 200_000))
bob.commit_operations(build_set(board, "task", third="c" * (10 if IS_CONTROL else 200_000)))
complete_meeting(alice, bob)
check_condition(alice.attempt_commit(build_set(board, "task", status=None)), "the removal of `status` is refused")
