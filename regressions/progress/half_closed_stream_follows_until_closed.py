"""Expected: an event stream serves a half-closed client, and frees its socket once that closes the connection.
24b4a28a keeps that socket until its second comment, for up to 30 s.
"""

import contextlib
import os
import socket
from pathlib import Path

from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.operations import build_supply
from support.testbed import wait_until


def list_sockets():
    targets = set()
    for path in Path(f"/proc/{tablet.process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.add(os.readlink(path))
    return {target for target in targets if target.startswith("socket:")}


tablet = Fleet().add_node("tablet")
board = tablet.create_board()
earlier_sockets = list_sockets()
with socket.create_connection(("127.0.0.1", tablet.api_port), 60) as client, client.makefile("rb") as lines:
    client.sendall(f"GET /v1/changes HTTP/1.0\r\nAuthorization: Bearer {tablet.token}\r\n\r\n".encode())
    client.shutdown(socket.SHUT_WR)
    assert b":\n" in lines, "the stream has ended before its first comment"
    transaction_id = tablet.commit_operations(build_supply(board))
    assert any(transaction_id.encode() in line for line in lines), "the stream has ended before the commit's event"
timeout_s = 60 if IS_CONTROL else 12
check_condition(
    wait_until(lambda: list_sockets() <= earlier_sockets, timeout_s) is not None,
    f"{timeout_s} s after the client has closed the connection, the node still has its socket",
)
