"""Expected: two draws whose `request_id`s have one 48-bit hash both count once their author is upgraded (B1, A5, P1).
0.6.0 has voided the second, or has stored only the hash of the first. A retry across the upgrade must still count once.
"""

import signal

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_draw, build_supply
from support.upgrades import upgrade_nodes, use_release_0_6

FIRST_ID, SECOND_ID = "draw-7978454", "draw-15961522" if IS_CONTROL else "draw-15961521"


def read_counts(released_ids, later_ids, *, is_restored=False, signal_number=signal.SIGTERM):
    use_release_0_6()
    fleet = Fleet()
    archive = fleet.add_node("archive", is_archive=True)
    board = archive.create_board()
    archive.commit_operations(build_supply(board, count=40))
    author, mate = (add_holder(fleet, name, archive, board) for name in ("author", "mate"))
    backup = author.create_backup()
    for request_id in released_ids:
        author.commit_operations(build_draw(board, 3), request_id=request_id)
        sync_through(archive, author, mate)
    joiner = add_holder(fleet, "joiner", archive, board)
    upgrade_nodes(*fleet.nodes, signal_number=signal_number)
    if is_restored:
        author.restore_backup(backup)
    for request_id in later_ids:
        author.commit_operations(build_draw(board, 3), request_id=request_id)
        complete_meeting(author, archive)
    sync_through(archive, author, mate, joiner)
    counts = {read_count(node, board) for node in fleet.nodes}
    fleet.close()
    return counts


actual = [
    read_counts([FIRST_ID, SECOND_ID], []),
    read_counts([FIRST_ID, SECOND_ID], [SECOND_ID, FIRST_ID], signal_number=signal.SIGKILL),
    read_counts([FIRST_ID], [SECOND_ID]),
    read_counts([FIRST_ID], [FIRST_ID], is_restored=True),
]
expected = [{34}, {34}, {34}, {37}]
check_condition(actual == expected, f"the counts are {actual}, expected {expected}")
