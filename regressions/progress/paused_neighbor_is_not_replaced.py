"""Expected: a discovered neighbor that is silent for 25 s is replaced, so its session ends (R24).
0.4.0: one earlier stall of 8 s during a transfer makes the local link an uplink. The session then outlasts a silence of
100 s, and the device dials no replacement meanwhile.

Runs on loopback in its own network namespace. Requires `ip` and unprivileged user namespaces.
"""

import json
import signal
import subprocess
import time

from support.case import BINARY, IS_CONTROL, check_condition
from support.fleet import Fleet, Node
from support.operations import build_large_task
from support.volumes import LIBC, mount_small_disk

CLONE_NEWNET = 0x40000000


def start_node(name):
    directory = f"{fleet.directory}/{name}"
    fleet.run_command("enroll", "--data-dir", directory, "--name", name)
    node = Node(fleet, name, directory)
    command = [BINARY, "node", "--data-dir", directory, "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0"]
    node.process = subprocess.Popen(command, stdout=subprocess.PIPE)
    node.api_port = int(json.loads(node.process.stdout.readline())["api"].split(":")[1])
    return node


def list_dialed_sessions(node):
    return [session for session in node.get_status()["sessions"] if session["kind"] == "discovered"]


fleet = Fleet()
mount_small_disk(f"{fleet.directory}/unused", 4096)  # Enters a user namespace.
assert LIBC.unshare(CLONE_NEWNET) == 0
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
nodes = [start_node("first"), start_node("second")]
board = nodes[0].create_board()
nodes[1].change_replica_set(join=[board])
time.sleep(5)
neighbor, dialer = sorted(nodes, key=lambda node: len(list_dialed_sessions(node)))
assert list_dialed_sessions(dialer)

if not IS_CONTROL:
    neighbor.process.send_signal(signal.SIGSTOP)
dialer.commit_operations(build_large_task(board, "task", 3_000))
time.sleep(8)
neighbor.process.send_signal(signal.SIGCONT)
for index in range(5):
    dialer.commit_operations(build_large_task(board, f"t{index}", 3_000))
    time.sleep(1)

neighbor.process.send_signal(signal.SIGSTOP)
print(list_dialed_sessions(dialer))
deadline = time.monotonic() + 120
while list_dialed_sessions(dialer) and time.monotonic() < deadline:
    time.sleep(0.5)
silence_s = round(120 + time.monotonic() - deadline)
check_condition(silence_s < 45, f"the session outlasted {silence_s} s of silence")
