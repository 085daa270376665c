"""Expected: metadata does not swamp a satellite window (B9), also if all 20,000 boards have a `request_id`.
In the faulty build a tablet sends its directory of 70 kB again in each window of 60 kB, so no meeting completes and
what follows it never arrives. The control's boards have no `request_id`.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from support.attachments import add_attachment, read_attachment
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder, sync_in_window
from support.operations import build_create

BOARD_COUNT = 20_000
WINDOW_COUNT, WINDOW_BYTES = 8, 3 * BOARD_COUNT

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)


def create_board(index):
    body = {"name": f"board-{index}"} | ({} if IS_CONTROL else {"request_id": f"form-{index}"})
    return archive.send_request("POST", "/v1/boards", body)["id"]


with ThreadPoolExecutor(32) as executor:
    boards = list(executor.map(create_board, range(BOARD_COUNT)))
tablet = add_holder(fleet, "tablet", archive, boards[0])
path = add_attachment(archive, os.urandom(2_000))
assert read_attachment(tablet, path) is None
new_board, results = archive.create_board("Spot fire"), []
for index in range(WINDOW_COUNT):
    transaction = tablet.commit_operations(build_create(boards[0], f"up-{index}"))
    archive.commit_operations(build_create(boards[0], f"down-{index}"))
    report = sync_in_window(tablet, archive, WINDOW_BYTES)
    results.append((report["complete"], report["bytes_sent"], tablet.get_transaction_state(transaction)))
has_name = any(board["id"] == new_board for board in tablet.send_request("GET", "/v1/boards")["boards"])
has_attachment = read_attachment(tablet, path) is not None
check_condition(
    has_name and has_attachment and results[-1][0],
    f"new board listed: {has_name}, attachment: {has_attachment}, windows (complete, bytes sent, state): {results}",
)
