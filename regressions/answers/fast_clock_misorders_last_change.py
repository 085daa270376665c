"""Expected: `last_change` is never an older transaction, and history is oldest first (A13, G9).
Both authors have right clocks. The trigger is a third device's fast clock, on another item.
"""

import contextlib

from support.api import send_query
from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_set

with contextlib.closing(Fleet()) as fleet:
    archive = fleet.add_node("archive", is_archive=True)
    board = archive.create_board("Tasks")
    archive.commit_operations(build_create(board, "line", {"status": "open"}), build_create(board, "other"))
    fast, first, second = (add_holder(fleet, name, archive, board) for name in ("fast", "first", "second"))
    if not IS_CONTROL:
        fast.send_request("PUT", "/v1/clock", {"offset_s": DAY_S})
    fast.commit_operations(build_set(board, "other", note="unrelated"))
    complete_meeting(first, fast)
    set_clocks(fleet, 60)
    first.commit_operations(build_set(board, "line", crew="Crew 1"))
    set_clocks(fleet, 6 * 3600)
    later_id = second.commit_operations(build_set(board, "line", status="done"))
    sync_through(archive, fast, first, second)
    last_change = send_query(archive, f"/v1/boards/{board}/item", id="line")["last_change"]
    changes = send_query(archive, f"/v1/boards/{board}/item/history", id="line")["changes"]
    order = [(change["device_name"], change["changed_at_s"]) for change in changes]
    check_condition(
        last_change is None or last_change["transaction"] == later_id,
        f"last_change is {last_change}, expected {later_id}, which is 6 hours later; history is {order}",
    )
