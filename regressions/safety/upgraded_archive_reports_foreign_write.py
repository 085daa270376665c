"""Expected: a board's creator never shows half of another device's transaction on that board, also if the archive
stored it under 0.4.0 (B3). An upgraded archive must not report such a board as written by its creator alone.
"""

from support.case import check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards
from support.operations import build_create
from support.upgrades import upgrade_nodes, use_release_0_4

use_release_0_4()
fleet = Fleet()
archive, creator = fleet.add_node("archive", is_archive=True), fleet.add_node("creator")
boards = common, notes = creator.create_board("common"), creator.create_board("notes")
complete_meeting(creator, archive)
mate, writer = add_holder(fleet, "mate", archive, common), add_holder(fleet, "writer", archive, *boards)
writer.commit_operations(*(build_create(board, "task") for board in boards))
complete_meeting(writer, archive)
upgrade_nodes(archive, creator, mate)
sync_own_boards(mate, archive)
mate.send_request("POST", "/v1/compact")
shown = []
for peer in (mate, archive):
    complete_meeting(creator, peer)
    shown.append(["task" in creator.read_items(board) for board in boards])
check_condition(
    shown[0][0] == shown[0][1] and all(shown[1]), f"after the mate and the archive, the boards have the task: {shown}"
)
