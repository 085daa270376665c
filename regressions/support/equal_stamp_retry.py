"""A void retry has the stamp of a mate's edit of the same task, which the mate then moves away and back."""

import time

from support.case import IS_CONTROL, check_condition
from support.clocks import DAY_S, set_clocks
from support.fleet import Fleet
from support.meetings import add_holder, complete_meeting, sync_through
from support.operations import build_create, build_move, build_set
from support.upgrades import upgrade_nodes, use_release_0_6


def commit_at(node, time_s, operation, **keys):
    """Returns whether the clock of `node` read `time_s` during the whole commit."""
    time.sleep(1.02 - time.time() % 1)
    start_s = int(time.time())
    node.send_request("PUT", "/v1/clock", {"offset_s": time_s - start_s})
    node.commit_operations(operation, **keys)
    return int(time.time()) == start_s


def check_equal_stamp_retry(is_released):
    """With `is_released`, release 0.6.0 commits both writes. In the control their stamps differ."""
    if is_released:
        use_release_0_6()
    while True:
        fleet = Fleet()
        archive = fleet.add_node("archive", is_archive=True)
        board, other_board = archive.create_board("board"), archive.create_board("other")
        archive.commit_operations(build_create(board, "task", {"title": "Clear road"}))
        tablet, holder = (add_holder(fleet, name, archive, board) for name in ("tablet", "holder"))
        mate = add_holder(fleet, "mate", archive, board, other_board)

        backup, request = tablet.create_backup(), build_set(board, "task", status="done")
        tablet.commit_operations(request, request_id="request")
        sync_through(archive, tablet, mate, holder, round_count=1)
        tablet.restore_backup(backup)
        retry_s = int(time.time()) + 3_600
        is_retry_on_time = commit_at(tablet, retry_s, request, request_id="request")
        if commit_at(mate, retry_s + IS_CONTROL, build_set(board, "task", note="Bring a saw")) and is_retry_on_time:
            break
        fleet.close()

    if is_released:
        upgrade_nodes(*fleet.nodes)
    set_clocks(fleet, 7_200)
    mate.commit_operations(build_move(board, "task", other_board))
    complete_meeting(holder, mate)
    mate.commit_operations(build_move(other_board, "task", board))
    for day in (0, 4, 8):
        set_clocks(fleet, 7_200 + day * DAY_S)
        sync_through(archive, tablet, mate, holder)

    expected = {"task": {"fields": {"title": "Clear road", "status": "done", "note": "Bring a saw"}, "counters": {}}}
    shown = {node.name: node.read_snapshot(boards=[board])["boards"][board] for node in fleet.nodes}
    differing = {name: content for name, content in shown.items() if content["items"] != expected}
    check_condition(not differing, f"after 8 days of meetings with the archive, devices show {differing}")
