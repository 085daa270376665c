"""Expected: after an upgrade and one meeting with a verified holder, a device shows the items that 0.4.0 has dropped,
and its own unsent edits (B3, B5, B11).
0.4.0: a truncated board stays so, and so does every copy of it.
"""

import signal

from support.case import check_condition
from support.damaged_boards import ITEM_COUNT, create_suffixed_board
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_create
from support.upgrades import upgrade_nodes, use_release_0_4

use_release_0_4()
fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = create_suffixed_board(fleet, archive)
# No later device gets the board's history.
archive.send_request("POST", "/v1/compact", {})
tablet, killed, leaver, old = (
    add_holder(fleet, name, archive, board) for name in ("tablet", "killed", "leaver", "old")
)
gateway = fleet.add_node("gateway")
for peer in (archive, old, archive):
    complete_meeting(gateway, peer)
for node in (tablet, killed, leaver):
    assert "10" not in node.read_items(board)
    node.commit_operations(build_create(board, f"edit of {node.name}"))
leaver.change_replica_set(leave=[board])
upgrade_nodes(archive, old, tablet, leaver, gateway)
upgrade_nodes(killed, signal_number=signal.SIGKILL)

# Upgraded tablets join from two unverified boards, a retained snapshot and a gateway's board.
joiners = [add_holder(fleet, f"joiner-of-{holder.name}", holder, board) for holder in (old, killed, leaver, gateway)]
for node in joiners:
    assert "10" not in node.read_items(board), f"{node.name} must have copied the damage"
    node.commit_operations(build_create(board, f"edit of {node.name}"))
    node.kill()
    node.start()


def check_healing(node, peer):
    complete_meeting(node, peer, metered=True, relay=False)
    items = node.read_items(board)
    old_count = sum(not item.startswith("edit") for item in items)
    check_condition(
        old_count == ITEM_COUNT and f"edit of {node.name}" in items,
        f"after meeting {peer.name}, {node.name} shows {old_count} of {ITEM_COUNT} old items, and {len(items)} in all",
    )


check_healing(tablet, archive)
complete_meeting(gateway, archive, metered=True)
for node, peer in zip([killed, *joiners], [tablet, killed, gateway, archive, gateway], strict=True):
    check_healing(node, peer)
