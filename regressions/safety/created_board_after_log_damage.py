"""Expected: after damage to the write-ahead log, a board that the tablet created and its acknowledged transactions are
restored, also in a fleet without an archive (S10, S12, G14, B1, B6).
0.4.0: the board comes back as `joining`, no device holds it, and so no device ever shows its transactions again.
"""

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import count_log_frames, damage_log_frame
from support.fleet import Fleet
from support.operations import build_supply

fleet = Fleet()
author, peer = fleet.add_node("author"), fleet.add_node("peer")
author.create_board("earlier")
frame_index = count_log_frames(author)
board = author.create_board("supplies")
author.commit_operations(build_supply(board, "hose", 40))
author.kill()
if not IS_CONTROL:
    damage_log_frame(author, frame_index)
author.start()
offline_count = find_count(author, board, "hose")
peer.change_replica_set(join=[board])
for _ in range(4):
    author.sync_with(peer)
    peer.sync_with(author)
counts = {"author offline": offline_count} | {node.name: find_count(node, board, "hose") for node in (author, peer)}
check_condition(set(counts.values()) == {40}, f"expected the count 40, got {counts} with 8 meetings")
