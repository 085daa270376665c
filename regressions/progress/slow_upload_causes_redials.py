"""Expected: a slow link that still delivers bytes keeps its connections (R23). The control's link is ten times as fast.
Without the fix: the archive sends nothing while an upload arrives slowly, so each tablet redials again and again.
"""

from concurrent.futures import ThreadPoolExecutor

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder
from support.operations import build_large_task
from support.shared_proxy import SharedProxy

TABLET_COUNT = 4

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
boards = [archive.create_board(f"board-{index}") for index in range(TABLET_COUNT)]
tablets = [add_holder(fleet, f"tablet-{index}", archive, board) for index, board in enumerate(boards)]
for tablet, board in zip(tablets, boards, strict=True):
    for index in range(15):
        tablet.commit_operations(build_large_task(board, f"task-{index}", 2_700))

proxy = SharedProxy(archive, 30_000 if IS_CONTROL else 3_000)
body = {"address": f"127.0.0.1:{proxy.listen_port}", "metered": True, "relay": False}
with ThreadPoolExecutor(TABLET_COUNT) as executor:
    reports = list(executor.map(lambda node: node.send_request("POST", "/v1/sync", body, timeout_s=300), tablets))
assert all(report["complete"] for report in reports), reports
# A stall of the machine can cause one redial of each tablet.
check_condition(
    proxy.connection_count <= 2 * TABLET_COUNT,
    f"{TABLET_COUNT} meetings took {proxy.connection_count} connections and {proxy.byte_counts} bytes",
)
