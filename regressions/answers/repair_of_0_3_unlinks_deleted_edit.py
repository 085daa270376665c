"""Expected: an upgraded archive shows a task with its edit after a move has beaten a delete (I8, B5).
0.5.0: after a repair by 0.3.0 the edit is missing.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks, set_persistent_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_delete, build_move, build_set
from support.upgrades import upgrade_nodes, use_previous_release

use_previous_release()
fleet = Fleet()
other_archive, archive = (fleet.add_node(name, is_archive=True) for name in ("other", "archive"))
boards = source, third, last, second = sorted(other_archive.create_board(name) for name in "ABCD")
other_archive.commit_operations(build_create(source, "task"))
complete_meeting(archive, other_archive)
deleter, mover, first_mover, editor = (
    add_holder(fleet, f"tablet-{index}", other_archive, *boards) for index in range(4)
)


def add_gateway():
    return fleet.add_node(f"gateway-{len(fleet.nodes)}")


def relay_transactions(senders, receivers):
    gateway = add_gateway()
    for sender in senders:
        courier = add_gateway()
        courier.sync_with(sender)
        courier.sync_with(gateway)
    for receiver in receivers:
        gateway.sync_with(receiver)


def commit_at(offset_s, node, operation):
    set_clocks(fleet, offset_s)
    node.commit_operations(operation)


commit_at(20, first_mover, build_move(source, "task", second))
relay_transactions([first_mover], [other_archive])
relay_transactions([other_archive], [mover])
commit_at(40, mover, build_move(second, "task", last))
commit_at(60, other_archive, build_move(second, "task", source))
commit_at(80, other_archive, build_move(source, "task", third))
relay_transactions([other_archive], [first_mover])
relay_transactions([first_mover], [mover])
if not IS_CONTROL:
    commit_at(100, deleter, build_delete(source, "task"))
commit_at(120, editor, build_set(source, "task", note="edited"))
commit_at(140, mover, build_move(third, "task", last))
relay_transactions([mover], [other_archive])
set_persistent_clocks(fleet, 160)
upgrade_nodes(other_archive, archive, deleter, mover, first_mover, editor)
relay_transactions([first_mover], [deleter, archive])
relay_transactions([other_archive, deleter, mover, first_mover, editor], [archive])
task = archive.read_items(last)["task"]
assert archive.get_status()["held_back_count"] == 0
check_condition(task["fields"] == {"note": "edited"}, f"the archive shows {task}, expected the note 'edited'")
