"""Expected: a live peer that refuses every session is dialed with a growing delay.
Without the fix: the first flight of a revoked tablet has its unsent edit, which resets the delay to 0.2 s.
"""

import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import add_holder
from support.operations import build_create
from support.proxies import StallingProxy

DURATION_S, MAX_CONNECTION_COUNT = 15, 20

fleet = Fleet()
archive = fleet.add_node("archive", is_archive=True)
board = archive.create_board()
tablet = add_holder(fleet, "tablet", archive, board)
fleet.run_command("revoke", "tablet", "--data-dir", archive.directory)
if not IS_CONTROL:
    tablet.commit_operations(build_create(board, "task"))
proxy = StallingProxy(archive)
tablet.send_request("PATCH", "/v1/peers", {"add": [{"address": f"127.0.0.1:{proxy.listen_port}", "metered": True}]})
time.sleep(DURATION_S)
connection_count = len(proxy.stall_events)
check_condition(connection_count <= MAX_CONNECTION_COUNT, f"{connection_count} connections in {DURATION_S} s")
