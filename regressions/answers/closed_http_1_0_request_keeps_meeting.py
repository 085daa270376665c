"""Expected: closing the connection of `POST /v1/sync` ends the meeting (A20).
0.4.0: after an HTTP/1.0 request, which nginx sends by default as a proxy, the meeting goes on.
"""

import json
import socket
import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet, Proxy
from support.operations import build_large_task

fleet = Fleet()
archive, tablet = fleet.add_node("archive", is_archive=True), fleet.add_node("tablet")
board = archive.create_board()
for index in range(10):
    archive.commit_operations(build_large_task(board, f"t{index}", 200_000))
tablet.change_replica_set(join=[board])
proxy = Proxy(archive, bytes_per_s=20_000)
body = json.dumps({"address": f"127.0.0.1:{proxy.listen_port}"})
with socket.create_connection(("127.0.0.1", tablet.api_port)) as connection:
    connection.sendall(
        f"POST /v1/sync HTTP/1.{int(IS_CONTROL)}\r\nHost: localhost\r\nAuthorization: Bearer {tablet.token}\r\n"
        f"Content-Length: {len(body)}\r\n\r\n{body}".encode()
    )
    while not tablet.get_status()["sessions"]:
        time.sleep(0.1)
time.sleep(8)
sessions = tablet.get_status()["sessions"]
check_condition(not sessions, f"{len(sessions)} meeting is running 8 s after its request's connection closed")
