"""Expected: one complete meeting of two archives exchanges their transactions in both directions (R3, A18, B2).
0.4.0: if the dialer's upload causes a repair while the peer holds back a transaction, the dialer reports
`"complete":true` without any of the peer's archived transactions.
"""

from support.api import read_count
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards
from support.operations import build_create, build_draw, build_move, build_set, build_supply

ROUND_COUNT = 3

fleet = Fleet()
listener, dialer = (fleet.add_node(name, is_archive=True) for name in ("listener", "dialer"))
crew_board, source, destination = (listener.create_board(name) for name in ("crew", "source", "destination"))
tasks = [f"task-{index}" for index in range(ROUND_COUNT)]
listener.commit_operations(build_supply(crew_board, count=1_000), *(build_create(source, task) for task in tasks))
tablet, editor = (
    add_holder(fleet, "tablet", listener, crew_board),
    add_holder(fleet, "editor", listener, crew_board, source),
)

counts = []
for task in tasks:
    for node in (dialer, dialer, tablet, editor):
        complete_meeting(node, listener)
    # The listener archives these two. Without the edit, no repair follows the move below.
    editor.commit_operations(build_draw(crew_board, 10))
    if not IS_CONTROL:
        editor.commit_operations(build_set(source, task, note="Bring saws"))
    complete_meeting(editor, listener)

    # A second copy makes the move archived. The tablet then gets only a slice, so the listener holds back its draw.
    dialer.commit_operations(build_move(source, task, destination), build_draw(crew_board, 1))
    add_holder(fleet, f"second-copy-{task}", dialer)
    sync_own_boards(tablet, dialer)
    tablet.commit_operations(build_draw(crew_board, 1))
    sync_own_boards(tablet, listener)
    assert listener.get_status()["held_back_count"] == 1

    complete_meeting(dialer, listener)
    counts.append((read_count(dialer, crew_board), read_count(listener, crew_board)))
fleet.close()
check_condition(all(left == right for left, right in counts), f"after each complete meeting the counts are {counts}")
