"""Expected: a task that a later move restores after a delete has every edit (I8, I9, B5), also after 0.4.0.
0.5.0: after concurrent repairs by an archive of 0.4.0, an archive shows the task without its own edit, and not as
pending. In the control, the repairing archive runs 0.5.0 too.
"""

from support.case import IS_CONTROL, check_condition
from support.clocks import set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create, build_delete, build_move, build_set
from support.upgrades import upgrade_nodes, use_release_0_4, use_release_0_5

use_release_0_4()
fleet = Fleet()
old_archive, archive = (fleet.add_node(name, is_archive=True) for name in ("old-archive", "archive"))
boards = source, first, second, third = [old_archive.create_board(name) for name in "ABCD"]
old_archive.commit_operations(build_create(source, "task"))
mover, deleter = (add_holder(fleet, name, old_archive, *boards) for name in ("mover", "deleter"))
complete_meeting(archive, old_archive)
upgrade_nodes(archive, mover, deleter, *[old_archive] * IS_CONTROL, use_release=use_release_0_5)


def deliver_through_gateway(sender, receiver):
    gateway = fleet.add_node(f"gateway-{len(fleet.nodes)}")
    complete_meeting(gateway, sender)
    complete_meeting(gateway, receiver)


old_archive.commit_operations(build_move(source, "task", first))
old_archive.commit_operations(build_set(first, "task", status="open"))
complete_meeting(deleter, old_archive)
set_clocks(fleet, 60)
mover.commit_operations(build_move(source, "task", second))
deliver_through_gateway(mover, old_archive)
complete_meeting(archive, old_archive)
archive.commit_operations(build_set(second, "task", note="edited"))
set_clocks(fleet, 120)
mover.commit_operations(build_move(second, "task", third))
deliver_through_gateway(mover, old_archive)
set_clocks(fleet, 180)
deleter.commit_operations(build_delete(first, "task"))
deliver_through_gateway(deleter, archive)
deliver_through_gateway(old_archive, archive)
set_clocks(fleet, 240)
mover.commit_operations(build_move(third, "task", first))
deliver_through_gateway(mover, old_archive)
upgrade_nodes(old_archive, archive)
deliver_through_gateway(old_archive, archive)

actual, expected = archive.read_items(first)["task"], {"status": "open", "note": "edited"}
check_condition(actual["fields"] == expected, f"the archive shows {actual}, expected the fields {expected}")
