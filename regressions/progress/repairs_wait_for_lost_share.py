"""Expected: the loss of an archive's disk blocks nothing, and it refills without an operator (G11, G12).
0.6.0: if one share of its repairs was in flight and the next had arrived, that one stays held back until a write-off.
"""

import time

from support.api import commit_each
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet, Proxy
from support.meetings import add_holder, complete_meeting, sync_own_boards, sync_through
from support.operations import build_create, build_move, build_random_text, build_set

TIMEOUT_S = 900
# An entry repairs at most 64 slots, and an archive divides a backlog of more than 48 entries.
# The ids do not compress, so that each repair is longer than `STALL_LENGTH`.
TASKS = [build_random_text(48, seed) for seed in range(6_400)]
# A response on 2,048 archived entries or more hands over one share.
LONG_RESPONSE_ENTRY_COUNT = 2_100
# The bytes that reach the stalled tablet: the TLS handshake, and the messages before its share.
STALL_LENGTH = 2_000
# The archive gives the first share out again after 15 seconds, which an overloaded machine can take.
ATTEMPT_COUNT = 3


def create_repair_backlog(fleet, archive):
    """Returns two tablets whose next catch-up is long."""
    first = fleet.add_node("first")
    source, left, right, other_board = [first.create_board(name) for name in ("source", "left", "right", "other")]
    first.commit_operations(build_create(other_board, "task"), *(build_create(source, task) for task in TASKS))
    complete_meeting(first, archive)
    second = add_holder(fleet, "second", archive, source, right)
    holders = [add_holder(fleet, name, archive, other_board) for name in ("stalled", "holder")]
    commit_each(first, [build_set(other_board, "task", index=index) for index in range(LONG_RESPONSE_ENTRY_COUNT)])
    first.commit_operations(*(build_move(source, task, left) for task in TASKS))
    sync_own_boards(first, archive)
    second.commit_operations(*(build_move(source, task, right) for task in TASKS))
    # An author would take all repairs on its boards in the meeting of its upload.
    courier = fleet.add_node("courier")
    courier.create_board()
    complete_meeting(courier, second)
    sync_own_boards(courier, archive)
    return holders


for _ in range(ATTEMPT_COUNT):
    fleet = Fleet()
    archive = fleet.add_node("archive", is_archive=True)
    empty_backup = archive.create_backup()
    stalled, holder = create_repair_backlog(fleet, archive)
    if not IS_CONTROL:
        proxy = Proxy(archive, stall=(1, STALL_LENGTH, TIMEOUT_S))
        peer = {"address": f"127.0.0.1:{proxy.listen_port}", "relay": False}
        stalled.send_request("PATCH", "/v1/peers", {"add": [peer]})
        while not any(
            session["peer_name"] == "stalled" and session["entries_sent"]
            for session in archive.get_status()["sessions"]
        ):
            time.sleep(0.05)
    sync_own_boards(holder, archive)
    stalled.kill()
    archive.restore_backup(empty_backup)
    stalled.start()
    sync_through(archive, *fleet.nodes[1:], must_complete=False)
    counts = {key: archive.get_status()[key] for key in ("held_back_count", "missing_count")}
    fleet.close()
    check_condition(not any(counts.values()), f"after three meetings with every tablet, the archive has {counts}")
