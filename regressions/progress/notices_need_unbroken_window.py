"""Expected: a meeting can be cut at any byte and keeps what arrived, and no large frame or set needs one unbroken
window (R4, O5).
0.4.0: after one new revocation, both sides send all notices of the fleet in one frame before anything else. With 600
earlier notices, no window of 40 kB brings the tablet the revocation or any edit.
"""

import contextlib

from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet, Proxy

NOTICE_COUNT, WINDOW_BYTES, WINDOW_COUNT = 100 if IS_CONTROL else 600, 40_000, 20


def revoke_new_device(name):
    fleet.run_command("enroll", "--data-dir", f"{fleet.directory}/{name}", "--name", name)
    fleet.run_command("revoke", name, "--yes", "--data-dir", archive.directory)


fleet = Fleet()
archive, tablet = fleet.add_node("hq", is_archive=True), fleet.add_node("tablet")
board = archive.create_board()
for index in range(NOTICE_COUNT):
    revoke_new_device(f"retired-{index}")
assert tablet.sync_with(archive, join=[board])["complete"]

revoke_new_device("lost")
archive.commit_operations({"op": "create", "board": board, "item": "order"})
tablet.commit_operations({"op": "create", "board": board, "item": "report"})
for _ in range(WINDOW_COUNT):
    with (
        contextlib.closing(Proxy(archive, cut_after_bytes=WINDOW_BYTES)) as proxy,
        contextlib.suppress(ApiError),
    ):
        tablet.sync_with(proxy, metered=True)
items = [sorted(node.read_items(board)) for node in (archive, tablet)]
check_condition(
    items == [["order", "report"]] * 2,
    f"after {WINDOW_COUNT} windows of {WINDOW_BYTES} B the archive and the tablet show {items}",
)
