"""Expected: an import that is interrupted and run again duplicates nothing (C17).
0.4.0: its `POST /v1/boards` has no `request_id`. If that request is still on its way when the second run reads the
directory, the board exists twice, and every later import or command that names it is refused as ambiguous.
"""

import contextlib
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

from support.case import BINARY, IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

node = Fleet().add_node("archive", is_archive=True)
path = Path(node.fleet.directory, "supplies.csv")
path.write_text("board,item,count\nCamp,hose,40\n")
listener, is_delayed, is_released = socket.create_server(("127.0.0.1", 0)), threading.Event(), threading.Event()
connections = []


def forward_bytes(source, destination):
    """Acts as a tunnel to the API that delays the creation of a board."""
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if data.startswith(b"POST /v1/boards "):
                is_delayed.set()
                is_released.wait()
            destination.sendall(data)


def accept_connections():
    while True:
        pair = listener.accept()[0], socket.create_connection(("127.0.0.1", node.api_port))
        connections.append(pair)
        for arguments in (pair, pair[::-1]):
            threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


def release_request():
    is_released.set()
    time.sleep(2)


threading.Thread(target=accept_connections, daemon=True).start()
address = f"127.0.0.1:{listener.getsockname()[1]}"
process = subprocess.Popen([BINARY, "import", path, "--data-dir", node.directory, "--api", address])
assert is_delayed.wait(30)
time.sleep(0.5)
process.send_signal(signal.SIGTERM)
process.wait()
if IS_CONTROL:
    release_request()
assert run_cli(node, "import", path).returncode == 0
release_request()
names = [board["name"] for board in node.send_request("GET", "/v1/boards")["boards"]]
check_condition(names == ["Camp"], f"the boards are {names}")
