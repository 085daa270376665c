"""Expected: a repeated draw counts once, also on a tablet whose log has a gap (A5).
0.5.0: it counts twice for as long as a later own transaction lies in that gap.
"""

from support.api import read_count
from support.case import check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_draw, build_supply
from support.restored_tablet import discard_request_ids

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
archive.commit_operations(build_supply(board))
tablet, first, second = (add_holder(fleet, name, archive, board) for name in ("tablet", "first", "second"))
backup = tablet.create_backup()
for mate in (first, second):
    tablet.restore_backup(backup)
    tablet.commit_operations(build_draw(board, 3), request_id="draw")
    complete_meeting(tablet, mate)
tablet.kill()
tablet.start()
tablet.commit_operations(build_create(board, "later"))
sync_through(archive, tablet, first, second, round_count=1)
for mate in (first, second):
    discard_request_ids(mate)
complete_meeting(first, second)
tablet.restore_backup(backup)
# The tablet itself meets no archive.
for peer in (tablet, archive, tablet, first):
    complete_meeting(second, peer, relay=False)
counts = [read_count(node, board) for node in fleet.nodes]
check_condition(counts == [37] * 4, f"the counts are {counts}, expected 37")
