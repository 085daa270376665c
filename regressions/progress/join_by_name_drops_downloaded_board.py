"""Expected: a link that ends after a join by name has downloaded the peer's only board of that name keeps the board
(A18, A19, R4).
Without the fix: an outdated local name makes it ask for all names a second time. That fails, so it leaves the board.
"""

import types

from support.api import update_board
from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.meetings import complete_meeting
from support.operations import build_create
from support.testbed import Proxy

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
old_board = archive.create_board("Division A")
complete_meeting(tablet, archive)
update_board(archive, old_board, name="Division A, Monday")
new_board = archive.create_board("Division A")
archive.commit_operations(build_create(new_board, "new"))
complete_meeting(fleet.add_node("second"), archive)
complete_meeting(tablet, archive, relay=False, names=True)

# Two sessions resolve the name, and the third downloads the board.
for _ in range(3):
    proxy = Proxy(f"127.0.0.1:{archive.listen_port}", max_connection_count=100 if IS_CONTROL else 3)
    peer = types.SimpleNamespace(listen_port=int(proxy.address.split(":")[1]))
    try:
        result = tablet.sync_with(peer, join=["Division A"], relay=False)["complete"]
    except ApiError as error:
        result = error
    print(proxy.connection_count, result)
check_condition(new_board in tablet.read_snapshot()["boards"], f"3 syncs joined nothing; the last gave {result}")
