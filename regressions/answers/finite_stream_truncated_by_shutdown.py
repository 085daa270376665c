"""Expected: a stream with `follow=false` ends normally only when no event is left (A16, A14).
0.4.0: SIGTERM ends it at once as a complete response with status 200 and no error event, so its client believes that it
has caught up.
"""

import contextlib
import http.client
import signal
import socket
import time

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_draw, build_supply

EVENT_COUNT = 1_400  # 7 MB, which exceeds the socket buffers.

node = Fleet().add_node("tablet")
boards = [node.create_board() for _ in range(256)]
node.commit_operations(*map(build_supply, boards))
cursor = node.read_snapshot()["cursor"]
for _ in range(EVENT_COUNT):
    node.commit_operations(*(build_draw(board, 1) for board in boards))

connection = http.client.HTTPConnection("127.0.0.1", node.api_port)
connection.connect()
connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
connection.request("GET", f"/v1/changes?follow=false&after={cursor}", headers={"Authorization": f"Bearer {node.token}"})
response = connection.getresponse()
assert response.status == 200
if not IS_CONTROL:
    node.process.send_signal(signal.SIGTERM)
time.sleep(0.3)
with contextlib.suppress(http.client.IncompleteRead, ConnectionError):
    text = response.read().decode()
    event_count = text.count("data:")
    check_condition(
        event_count == EVENT_COUNT or "event: error" in text,
        f"the response ended normally after {event_count} of {EVENT_COUNT} events",
    )
