"""Expected: after the change stream has listed a withdrawn board as removed, it does not list it as active (RB5, A15).
A faulty build sends the engine's events unfiltered, so a client that reads an event's boards gets `board_forbidden`.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_join, complete_meeting
from support.operations import build_draw, build_supply

fleet = Fleet()
archive, medic = fleet.add_node("archive", is_archive=True), fleet.add_node("medic")
fleet.run_command("grant", "archive", "medic", "medical", "--data-dir", archive.directory)
board = archive.send_request("POST", "/v1/boards", {"name": "Kits", "access_group": "medical"})["id"]
archive.commit_operations(build_supply(board))
complete_join(medic, archive, board)
if not IS_CONTROL:
    fleet.run_command("withdraw", "medic", "medical", "--data-dir", archive.directory)
complete_meeting(medic, archive)
cursor = medic.read_snapshot()["cursor"]
archive.commit_operations(build_draw(board, 1))
complete_meeting(medic, archive)
listed = {board for event in medic.read_events(cursor) for board in event["boards"] + event["replaced_boards"]}
unreadable = listed - set(medic.read_snapshot()["boards"])
check_condition(not unreadable, f"events list the boards {sorted(unreadable)}, which the device does not show")
