"""Expected: an upgraded tablet replaces a damaged board over many short windows, and gets each window's edits first
(B2, B5, R4).
0.4.0: a truncated board stays so.
"""

from support.case import check_condition
from support.damaged_boards import create_suffixed_board
from support.fleet import Fleet
from support.meetings import add_holder, sync_in_window
from support.operations import build_create, build_random_text
from support.upgrades import upgrade_nodes, use_release_0_4

WINDOW_BYTES, WINDOW_COUNT = 30_000, 20

use_release_0_4()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = create_suffixed_board(fleet, archive)
archive.commit_operations(
    *(build_create(board, f"note-{index}", {"text": build_random_text(1_000, index)}) for index in range(200))
)
add_holder(fleet, "witness", archive, board)
archive.send_request("POST", "/v1/compact", {})
tablet = add_holder(fleet, "tablet", archive, board)
assert "10" not in tablet.read_items(board)
upgrade_nodes(archive, tablet)
for index in range(WINDOW_COUNT):
    for node in (archive, tablet):
        node.commit_operations(build_create(board, f"{node.name}-{index}"))
    sync_in_window(tablet, archive, WINDOW_BYTES)
    for node, author in ((archive, tablet), (tablet, archive)):
        check_condition(f"{author.name}-{index}" in node.read_items(board), f"{node.name} lacks the edit {index}")
    tablet.kill()
    tablet.start()
missing_ids = sorted(archive.read_items(board).keys() - tablet.read_items(board).keys())
check_condition(not missing_ids, f"after {WINDOW_COUNT} windows the tablet lacks the items {missing_ids}")
