"""Expected: the edits that follow a retry on the second board of a repeated creation stay shown to a crew that meets no
archive (G5, I9). An attempt to void such retries hid the task's edit, and left the supply with a count of -1.
In the control the first commits return before the retries.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_join, sync_through
from support.operations import build_create, build_draw, build_move, build_set, build_supply

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
source = archive.create_board()
archive.commit_operations(build_supply(source), build_create(source, "task", {"note": "old"}))
tablet, mate = (add_holder(fleet, name, archive, source) for name in ("tablet", "mate"))


def send_requests():
    board = tablet.send_request("POST", "/v1/boards", {"name": "Division C", "request_id": "create"})["id"]
    tablet.commit_operations(build_move(source, "task", board), request_id="move")
    tablet.commit_operations(build_draw(source, 3), build_supply(board, count=3), request_id="transfer")
    return board


backup = tablet.create_backup()
first_board = send_requests()
complete_join(mate, tablet, first_board)
tablet.restore_backup(backup)
if IS_CONTROL:
    complete_join(tablet, mate, first_board)
board = send_requests()
tablet.commit_operations(build_set(board, "task", note="edited"), build_draw(board, 1))
sync_through(mate, tablet)
shown = [tablet.read_items(board), mate.read_items(first_board)]
notes = [items["task"]["fields"]["note"] for items in shown if "task" in items]
check_condition("edited" in notes, f"after the edit the crew shows the notes {notes}")
sync_through(archive, tablet, mate)
shown = [archive.read_items(identifier) for identifier in {first_board, board}]
counts = [items["hose"]["counters"]["count"] for items in shown if "hose" in items]
check_condition(min(counts) == 2, f"after a draw of 1 from 3 the new boards have the counts {counts}")
