"""Expected: one chain of complete local meetings, archive to relay to tablet, delivers an archived edit (Saved).
Without the fix: above 64 writing devices, the relay takes only the boards of the tablets that it has heard of.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards
from support.operations import build_create, build_set

fleet = Fleet()
archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
for index in range(50 if IS_CONTROL else 65):
    writer = fleet.add_node(f"writer-{index}")
    writer.commit_operations(build_create(writer.create_board(), "task"))
    sync_own_boards(writer, archive)
    writer.kill()
board, relay_board = author.create_board(), author.create_board("relay")
author.commit_operations(build_create(board, "task", {"order": "hold"}), build_create(relay_board, "task"))
complete_meeting(author, archive)
tablet, relay = add_holder(fleet, "tablet", archive, board), add_holder(fleet, "relay", archive, relay_board)
author.commit_operations(build_set(board, "task", order="evacuate"))
complete_meeting(author, archive)

complete_meeting(relay, archive, local=True)
complete_meeting(tablet, relay, local=True)
order = tablet.read_items(board)["task"]["fields"]["order"]
check_condition(order == "evacuate", f"the tablet shows {order!r} after a chain of two complete local meetings")
