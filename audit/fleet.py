"""Real `ridgesync node` processes on loopback, and their HTTP API."""

import contextlib
import functools
import http.client
import itertools
import json
import re
import shutil
import signal
import subprocess
import threading
import time
from datetime import datetime
from pathlib import Path
from typing import Any

from proxy import NO_BYTE_LIMIT, Address, Proxy

REQUEST_TIMEOUT_S = 90
DEFAULT_RETENTION_S = 604_800
# It exceeds every difference between two clocks.
UNLIMITED_RETENTION_S = 10**10
# The first release that has the present protocol version, and whose tasks have births.
RELEASE_0_4 = (0, 4)
# No fault changes the bytes of a session, so a decoding error is a defect, even if a retry succeeds.
DEFECT_PATTERN = re.compile("panicked|session failed.*(malformed data|protocol violation)")
# A session can be the first to read the bytes that a fault has changed in a store.
STORE_DAMAGE_TEXT = "the store is damaged: malformed data"
# A session that was reading the damaged store can log its failure this long after its rebuild has begun.
REBUILD_TEXT, MAX_REPORT_DELAY_S = "rebuilding the store", 10


class Violation(Exception):
    """A promise does not hold."""


class ApiError(Exception):
    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code


class NodeUnavailable(Exception):
    """The request's outcome is unknown, because the audit stopped the node."""


def require(condition: object, message: str) -> None:
    if not condition:
        raise Violation(message)


def parse_address(text: str) -> Address:
    host, port = text.rsplit(":", 1)
    return host, int(port)


@functools.cache
def read_release(binary: Path) -> tuple[int, int]:
    """The major and minor version of `binary`."""
    major, minor, _ = subprocess.check_output([binary, "--version"], text=True).split()[1].split(".", 2)
    return int(major), int(minor)


class Node:
    def __init__(self, binary: Path, directory: Path, is_archive: bool, options: list[str]) -> None:
        self.binary = binary
        self.directory = directory
        self.name = directory.name
        self.is_archive = is_archive
        self.options = options
        # While the node runs this binary, its retention period is unlimited.
        self.binary_without_expiry: Path | None = None
        self.log_path = directory.with_suffix(".log")
        self.token = (directory / "api-token").read_text().strip()
        self.process: subprocess.Popen[bytes] | None = None
        self.listen_address: Address | None = None
        self.api_address: Address | None = None
        self.stop_count = 0
        # The simulated time that has passed. Unlike a fault's clock error, it outlasts a restart.
        self.elapsed_s = 0
        self.clock_error_s = 0
        self.max_clock_offset_s = 0
        self.request_timeout_s = REQUEST_TIMEOUT_S
        # Held for one iteration of the client, so that a disk is never replaced in the middle of it.
        self.client_lock = threading.Lock()

    def get_release(self) -> tuple[int, int]:
        return read_release(self.binary)

    def list_options(self) -> list[str]:
        if self.binary != self.binary_without_expiry:
            return self.options
        index = [*self.options, "--retention-s"].index("--retention-s")
        return [
            *self.options[:index],
            "--retention-s",
            str(UNLIMITED_RETENTION_S),
            *self.options[index + 2 :],
        ]

    def build_command(self) -> list[str]:
        command = [str(self.binary), "node", "--data-dir", str(self.directory), "--no-discovery"]
        command += ["--clock-offset-s", str(self.elapsed_s)] if self.elapsed_s else []
        return [*command, "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0", *self.list_options()]

    def start(self, *command_prefix: str) -> None:
        self.clock_error_s = 0
        command = [*command_prefix, *self.build_command()]
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)
        assert self.process.stdout
        with self.process.stdout as output:
            line = output.readline()
        require(line, f"{self.name} did not start: {self.log_path.read_text()[-400:]}")
        addresses = json.loads(line)
        self.listen_address = parse_address(addresses["listen"])
        self.api_address = parse_address(addresses["api"])

    def stop(self, signal_number: int = signal.SIGKILL) -> None:
        self.listen_address = self.api_address = None
        self.stop_count += 1
        process, self.process = self.process, None
        if process:
            require(process.poll() is None, f"{self.name} exited by itself with status {process.returncode}")
            process.send_signal(signal_number)
            try:
                status = process.wait(REQUEST_TIMEOUT_S)
            finally:
                process.kill()
            require(
                signal_number == signal.SIGKILL or status == 0, f"{self.name} stopped with status {status}"
            )

    def restart(self) -> None:
        """Kills the node and starts it again."""
        self.stop()
        self.start()

    def replace_directory(self, backup: Path) -> None:
        self.stop()
        shutil.rmtree(self.directory)
        shutil.copytree(backup, self.directory)
        self.start()

    def send_request(self, method: str, path: str, body: object = None) -> bytes:
        stop_count, address = self.stop_count, self.api_address
        if address is None:
            raise NodeUnavailable
        connection = http.client.HTTPConnection(*address, timeout=self.request_timeout_s)
        try:
            payload = None if body is None else json.dumps(body).encode()
            connection.request(method, path, payload, {"Authorization": f"Bearer {self.token}"})
            response = connection.getresponse()
            data = response.read()
        except (OSError, http.client.HTTPException) as error:
            if self.stop_count != stop_count or self.api_address is None:
                raise NodeUnavailable from error
            status = self.process and self.process.poll()
            message = f"{method} {path} on {self.name} failed with {error!r}, exit status {status}"
            raise Violation(f"available: {message}") from error
        finally:
            connection.close()
        if response.status >= 300:
            detail = json.loads(data)["error"]
            if detail["code"] == "shutting_down":
                raise NodeUnavailable
            raise ApiError(detail["code"], f"{method} {path} on {self.name}: {detail['message']}")
        return data

    def call(self, method: str, path: str, body: object = None) -> Any:
        return json.loads(self.send_request(method, path, body))

    def get_status(self) -> Any:
        return self.call("GET", "/v1/status")

    def get_transaction_state(self, transaction_id: str) -> str:
        return str(self.call("GET", f"/v1/transactions/{transaction_id}")["state"])

    def create_board(self) -> str:
        return str(self.call("POST", "/v1/boards", {"name": "board"})["id"])

    def join_boards(self, *boards: str) -> None:
        self.call("PATCH", "/v1/replica-set", {"join": boards})

    def commit(self, *operations: object, request_id: str | None = None) -> str:
        return str(self.call("POST", "/v1/transactions", {"ops": operations, "request_id": request_id})["id"])

    def read_items(self, board: str) -> Any:
        return self.call("POST", "/v1/read", {"boards": [board]})["boards"][board]["items"]

    def list_changes(self, cursor: str) -> list[Any]:
        lines = self.send_request("GET", f"/v1/changes?after={cursor}&follow=false").splitlines()
        return [json.loads(line[5:]) for line in lines if line.startswith(b"data:")]

    def compact(self) -> None:
        self.call("POST", "/v1/compact")

    def set_clock(self, offset_s: int) -> None:
        self.clock_error_s = offset_s
        self.max_clock_offset_s = max(self.max_clock_offset_s, self.elapsed_s + offset_s)
        self.call("PUT", "/v1/clock", {"offset_s": self.elapsed_s + offset_s})

    def get_clock_s(self) -> float:
        return time.time() + self.elapsed_s + self.clock_error_s

    def get_horizon_s(self) -> float:
        """What is older than this time can have outlasted the retention period on this node's clock."""
        options = dict(itertools.pairwise(self.list_options()))
        return time.time() + self.max_clock_offset_s - int(options.get("--retention-s", DEFAULT_RETENTION_S))

    def advance_clock(self, duration_s: int) -> None:
        self.elapsed_s += duration_s
        self.set_clock(0)

    def meet(
        self, peer: "Node", relay: bool = True, round_trip_s: float = 0, byte_limit: int = NO_BYTE_LIMIT
    ) -> Any:
        proxy = Proxy(lambda: peer.listen_address, round_trip_s, byte_limit=byte_limit)
        try:
            return self.dial_address(proxy.address, relay)
        finally:
            proxy.close()

    def dial_address(self, address: str, relay: bool = True) -> Any:
        return self.call("POST", "/v1/sync", {"address": address, "relay": relay})

    def dial_metered(self, address: str) -> Any:
        return self.call("POST", "/v1/sync", {"address": address, "metered": True})

    def sync(self, peer: "Node", relay: bool = True) -> None:
        """A meeting that must complete."""
        result = self.meet(peer, relay)
        require(result["complete"], f"the meeting of {self.name} with {peer.name} is incomplete: {result}")

    def require_caught_up(self, archive: "Node", result: Any) -> None:
        """`result` is that of a complete meeting with `archive`, to which nobody else is writing."""
        # An archive that has lost entries cannot show those that follow them.
        if archive.get_status()["missing_count"]:
            return
        label = f"one meeting: after a complete meeting with {archive.name}, {self.name}"
        for key in ("unarchived_count", "needs_snapshots"):
            require(not result[key], f"{label} has {key} {result[key]}")
        shown, expected = (node.call("POST", "/v1/read", {})["boards"] for node in (self, archive))
        for board, part in itertools.product(shown, ("items", "pending")):
            own, other = (boards.get(board, {}).get(part, {}) for boards in (shown, expected))
            differing = sorted(item for item in own | other if own.get(item) != other.get(item))
            require(not differing, f"{label} differs on {board} in the {part} {differing[:4]}")

    def sync_directly(self, peer: "Node", relay: bool = True) -> None:
        """Like `sync`, without the proxy, whose immediate close can discard this node's last receipt."""
        result = self.dial_address(peer.get_status()["listen_address"], relay)
        require(result["complete"], f"the meeting of {self.name} with {peer.name} is incomplete: {result}")


def find_defect(log_lines: list[str], damage_line_indexes: set[int]) -> str | None:
    """The first line with a defect. Store damage is expected from each injection until the next rebuild."""

    def parse_time_s(line: str) -> float:
        return datetime.fromisoformat(line.split()[0]).timestamp()

    is_damaged, rebuild_line = False, None
    for index, line in enumerate(log_lines):
        is_damaged |= index in damage_line_indexes
        if is_damaged and REBUILD_TEXT in line:
            is_damaged, rebuild_line = False, line
        is_expected = STORE_DAMAGE_TEXT in line and (
            is_damaged
            or rebuild_line
            and parse_time_s(line) <= parse_time_s(rebuild_line) + MAX_REPORT_DELAY_S
        )
        if DEFECT_PATTERN.search(line.replace(STORE_DAMAGE_TEXT, "") if is_expected else line):
            return line
    return None


class Fleet:
    def __init__(self, binary: Path, directory: Path, upgrade_binary: Path | None = None) -> None:
        self.binary = binary
        self.upgrade_binary = upgrade_binary
        self.directory = directory
        self.nodes: list[Node] = []
        # For each node, the number of lines in its log at each damage of its store.
        self.damage_line_indexes: dict[Node, set[int]] = {}
        self.run_command("init")

    def run_command(self, *arguments: str) -> None:
        command = [str(self.binary), *arguments, "--fleet-dir", str(self.directory / "fleet")]
        subprocess.run(command, check=True, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)

    def add_node(
        self, name: str, *options: str, is_archive: bool = False, parent: Path | None = None
    ) -> Node:
        """Enrolls and starts a device. `NAME.empty` keeps its directory as enrolled."""
        directory = (parent or self.directory) / name
        self.run_command("enroll", "--data-dir", str(directory), "--name", name, *["--archive"] * is_archive)
        shutil.copytree(directory, self.directory / f"{name}.empty")
        node = Node(self.binary, directory, is_archive, list(options))
        node.log_path = self.directory / f"{name}.log"
        if is_archive and self.is_upgrade_pending() and node.get_release() == RELEASE_0_4:
            # The expiry of that release destroys live tasks, which the checker must not excuse.
            node.binary_without_expiry = node.binary
        self.nodes.append(node)
        node.start()
        return node

    def mount_disk(self, name: str) -> Path:
        """A file system of 64 MiB for the node `name`. It needs a private mount namespace."""
        parent = self.directory / f"{name}.disk"
        parent.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", str(parent)], check=True)
        return parent

    def upgrade_nodes(self, binary: Path) -> None:
        """Kills all nodes, and starts `binary` on their directories."""
        self.binary = binary
        for node in self.nodes:
            node.stop()
        for node in self.nodes:
            node.binary = binary
            node.start()

    def is_upgrade_pending(self) -> bool:
        return self.upgrade_binary not in (None, self.binary)

    def empty_disk(self, node: Node) -> None:
        node.replace_directory(self.directory / f"{node.name}.empty")

    def record_damage(self, node: Node) -> None:
        self.damage_line_indexes.setdefault(node, set()).add(len(node.log_path.read_text().splitlines()))

    def check_logs(self) -> None:
        for node in self.nodes:
            line = find_defect(
                node.log_path.read_text().splitlines(), self.damage_line_indexes.get(node, set())
            )
            require(line is None, f"{node.log_path} reports: {line}")

    def write_statuses(self) -> None:
        for node in self.nodes:
            with contextlib.suppress(Violation, ApiError, NodeUnavailable):
                report = {"options": node.options, "status": node.get_status()}
                (self.directory / f"{node.name}.json").write_text(json.dumps(report, indent=1))

    def close(self) -> None:
        for node in self.nodes:
            if node.process:
                node.process.kill()
                node.process.wait()
