"""Expected: a board's creation that a restored tablet repeats returns the first id, and all writes stay (A2, B1).
Before the retry, the tablet has met nobody, or has passed the board's entries in a catch-up on its other board.
"""

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_own_boards, sync_through
from support.operations import build_create

REQUEST = {"name": "Division C", "request_id": "create-division-c"}


def find_failure(meets_mate):
    fleet = Fleet()
    archive = fleet.add_node("archive", is_archive=True)
    staging = archive.create_board("Staging")
    tablet, mate = (add_holder(fleet, name, archive, staging) for name in ("tablet", "mate"))
    backup = tablet.create_backup()
    board = tablet.send_request("POST", "/v1/boards", REQUEST)["id"]
    tablet.commit_operations(build_create(board, "first"))
    complete_meeting(tablet, archive)
    archive.commit_operations(build_create(board, "dispatched"))
    archive.commit_operations(build_create(staging, "briefing"))
    if not IS_CONTROL:
        tablet.restore_backup(backup)
    if meets_mate:
        sync_own_boards(mate, archive)
        sync_own_boards(tablet, mate)
    second_board = tablet.send_request("POST", "/v1/boards", REQUEST)["id"]
    tablet.commit_operations(build_create(second_board, "second"))
    tablet.kill()
    tablet.start()
    sync_through(archive, tablet)
    shown = [sorted(node.read_items(second_board)) for node in (tablet, archive)]
    fleet.close()
    is_right = second_board == board and shown == [["dispatched", "first", "second"]] * 2
    return None if is_right else f"with meets_mate {meets_mate}, the ids are {board} and {second_board}, with {shown}"


failures = list(filter(None, map(find_failure, (False, True))))
check_condition(not failures, "; ".join(failures))
