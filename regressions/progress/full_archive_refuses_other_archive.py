"""Expected: an archive whose tablets use all its sessions still admits another archive, so that replication resumes
after a restart. In the control the tablets leave half of the sessions free.
Open: it closes each further connection before its handshake, whatever the peer's role. The limit is 4,096 sessions,
or half of the descriptor limit, which this case lowers.
"""

import resource

from support.case import IS_CONTROL, check_condition
from support.fleet import ApiError, Fleet
from support.operations import build_create
from support.testbed import wait_until

DESCRIPTOR_LIMIT, SESSIONS_PER_TABLET, TIMEOUT_S = 128, 16, 15
SESSION_COUNT = DESCRIPTOR_LIMIT // (4 if IS_CONTROL else 2)

resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
fleet = Fleet()
archive, second_archive = (fleet.add_node(name, is_archive=True) for name in ("archive", "archive-2"))
board = archive.create_board()
archive.commit_operations(build_create(board, "task", {"title": "Clear the road"}))
for index in range(SESSION_COUNT // SESSIONS_PER_TABLET):
    tablet = fleet.add_node(f"tablet-{index}")
    for _ in range(SESSIONS_PER_TABLET):
        try:
            tablet.sync_with(archive, live=True, relay=False)
        except ApiError as error:
            print("a tablet's session was refused:", error)

second_archive.send_request("PATCH", "/v1/peers", {"add": [{"address": f"127.0.0.1:{archive.listen_port}"}]})
duration_s = wait_until(lambda: second_archive.get_status()["active_board_count"] == 1, TIMEOUT_S)
status = archive.get_status()
check_condition(
    duration_s is not None,
    f"after {TIMEOUT_S} s archive-2 lacks the board; the archive has {len(status['sessions'])} sessions, "
    f"and has rejected {status['totals']['rejected_connection_count']} connections",
)
