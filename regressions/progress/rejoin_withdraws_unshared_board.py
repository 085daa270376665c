"""Expected: a board that a rebuilt tablet shows, with saved edits that no other device has, stays readable and
writable, or at the latest returns in a meeting with a holder (B6, G5, L22). An earlier fix: a meeting with a holder of
another board makes it `joining`, and meetings with its only other holder do not end that.
"""

import signal

from support.api import find_count
from support.case import IS_CONTROL, check_condition
from support.damage import damage_state_row
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, author = fleet.add_node("archive", is_archive=True), fleet.add_node("author")
crew_board = author.create_board("crew")
author.commit_operations(build_supply(crew_board))
complete_meeting(author, archive)
tablet, holder = (add_holder(fleet, name, archive, crew_board) for name in ("tablet", "holder"))
author.commit_operations(build_draw(crew_board, 1))
for node in (author, holder):
    complete_meeting(node, archive)
holder.send_request("POST", "/v1/compact")  # Stands in for the retention period.
archive.kill()

new_board = tablet.create_board("new")
tablet.commit_operations(build_supply(new_board, count=7))
tablet.kill(signal.SIGTERM)
if not IS_CONTROL:
    damage_state_row(tablet)
assert find_count(tablet.start(), new_board, "hose") == 7
tablet.sync_with(holder)
print("after the meeting with the holder of the crew's board:", find_count(tablet, new_board, "hose"))
mate = fleet.add_node("mate")
mate.change_replica_set(join=[new_board])
for node, peer in [(mate, tablet), (tablet, mate)] * 3:
    node.sync_with(peer)
counts = {node.name: find_count(node, new_board, "hose") for node in (tablet, mate)}
check_condition(counts["tablet"] == 7, f"expected the count 7 on the board that the tablet created, got {counts}")
