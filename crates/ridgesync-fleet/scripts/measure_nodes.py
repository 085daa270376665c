#!/usr/bin/env python3
"""Measures the costs of single nodes through the HTTP API, and prints one line of NAME=VALUE pairs.

It needs Linux. PREPARED_DIR is a `--prepared-dir` of `ridgesync fleet benchmark` for the same EXECUTABLE.
Most nodes run on copies in TMPDIR. `queries` and `alerts` need 0.6.0, `attachments` needs 0.7.0,
and these three need no PREPARED_DIR.
"""

import argparse
import contextlib
import hashlib
import http.client
import json
import os
import queue
import shutil
import socket
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Figures = dict[str, float]

REQUEST_TIMEOUT_S = 600
POLL_INTERVAL_S = 0.02
# Longer than the work that follows a start, and than the 10 s after which an idle thread exits.
SETTLE_DURATION_S = 15
ARCHIVE_NAMES = ["archive", "archive-2", "archive-3", "archive-4"]
CORES_PER_ARCHIVE = 2


class Node:
    def __init__(self, executable: str, directory: Path, cores: Sequence[int] = ()) -> None:
        command = ["taskset", "--cpu-list", ",".join(map(str, cores))] if cores else []
        command += [executable, "node", "--data-dir", str(directory), "--no-discovery", "--log", "error"]
        command += ["--listen", "127.0.0.1:0", "--api", "127.0.0.1:0"]
        self.directory = directory
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE)
        assert self.process.stdout is not None
        self.addresses: Json = json.loads(self.process.stdout.readline())
        self.token = (directory / "api-token").read_text().strip()

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def stop_process(self) -> None:
        self.process.terminate()
        self.process.wait()

    def open_request(
        self, method: str, path: str, body: Json | bytes | None = None
    ) -> http.client.HTTPResponse:
        connection = http.client.HTTPConnection(self.addresses["api"], timeout=REQUEST_TIMEOUT_S)
        content_type = "application/octet-stream" if isinstance(body, bytes) else "application/json"
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": content_type}
        connection.request(
            method, f"/v1/{path}", json.dumps(body) if isinstance(body, dict) else body, headers
        )
        response = connection.getresponse()
        if response.status >= 300:
            raise RuntimeError(f"{method} {path} returned status {response.status}: {response.read()!r}")
        return response

    def call_api(self, method: str, path: str, body: Json | bytes | None = None) -> Json:
        result: Json = json.load(self.open_request(method, path, body))
        return result

    def create_board(self) -> str:
        return str(self.call_api("POST", "boards", {"name": "measured"})["id"])

    def commit_operations(self, operations: list[Json]) -> None:
        self.call_api("POST", "transactions", {"ops": operations})

    def run_meeting(self, peer: "Node", **options: bool) -> Json:
        report = self.call_api("POST", "sync", {"address": peer.addresses["listen"], **options})
        if not report["complete"]:
            raise RuntimeError(f"the meeting of {self.directory.name} is incomplete: {report}")
        return report

    def read_hashes(self) -> Any:
        return self.call_api("POST", "read", {"hashes_only": True})["boards"]

    def read_cpu_ms(self) -> float:
        """Reads the process's CPU clock, whose id Linux derives from the process id."""
        return time.clock_gettime(~self.process.pid << 3 | 2) * 1e3

    def read_memory_mb(self, key: str = "VmRSS") -> float:
        return read_status_value(Path(f"/proc/{self.process.pid}/status"), key) * 1024 / 1e6

    def count_wake_ups(self) -> dict[str, int]:
        """Returns the voluntary context switches by thread id."""
        counts = {}
        for task in Path(f"/proc/{self.process.pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                counts[task.name] = read_status_value(task / "status", "voluntary_ctxt_switches")
        return counts


class Testbed:
    """Starts nodes, which `cleanup` kills."""

    def __init__(self, executable: str, prepared_directory: Path, cleanup: contextlib.ExitStack) -> None:
        self.executable, self.prepared_directory, self.cleanup = executable, prepared_directory, cleanup
        self.work_directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))

    def list_tablets(self) -> list[str]:
        return sorted(path.name for path in self.prepared_directory.glob("tablet-*"))

    def start_node(self, directory: Path, cores: Sequence[int] = ()) -> Node:
        node = Node(self.executable, directory, cores)
        self.cleanup.callback(node.kill_process)
        return node

    def start_copy(self, name: str, cores: Sequence[int] = ()) -> Node:
        directory = shutil.copytree(self.prepared_directory / name, self.work_directory / name)
        # Otherwise the node's first sync would write the copy.
        subprocess.run(["sync", *(path for path in directory.rglob("*") if path.is_file())], check=True)
        return self.start_node(directory, cores)

    def start_empty_node(self, name: str, is_archive: bool) -> Node:
        fleet_directory, directory = self.work_directory / "fleet", self.work_directory / name
        if not fleet_directory.exists():
            if (self.prepared_directory / "fleet").exists():
                shutil.copytree(self.prepared_directory / "fleet", fleet_directory)
            else:
                self.run_command("init", "--fleet-dir", fleet_directory)
        options = ["--archive"] if is_archive else []
        self.run_command(
            "enroll", "--fleet-dir", fleet_directory, "--data-dir", directory, "--name", name, *options
        )
        return self.start_node(directory)

    def run_command(self, *arguments: str | Path) -> None:
        subprocess.run([self.executable, *arguments], check=True, capture_output=True)


class SatelliteProxy:
    """Forwards one connection. Both directions share the rate, and TCP's handshake takes one round trip."""

    BYTES_PER_S = 20000
    ROUND_TRIP_S = 0.7

    def __init__(self, target_address: str) -> None:
        self.listener, self.link_lock = socket.create_server(("127.0.0.1", 0)), threading.Lock()
        self.address, self.busy_until = f"127.0.0.1:{self.listener.getsockname()[1]}", 0.0
        threading.Thread(target=self.accept_connection, args=[target_address], daemon=True).start()

    def accept_connection(self, target_address: str) -> None:
        client = self.listener.accept()[0]
        time.sleep(self.ROUND_TRIP_S)
        host, port = target_address.split(":")
        server = socket.create_connection((host, int(port)))
        for source, destination in [(client, server), (server, client)]:
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            chunks: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()
            threading.Thread(target=self.receive_chunks, args=[source, chunks], daemon=True).start()
            threading.Thread(target=self.send_chunks, args=[destination, chunks], daemon=True).start()

    def receive_chunks(self, source: socket.socket, chunks: queue.SimpleQueue[tuple[float, bytes]]) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1000):
                with self.link_lock:
                    end = self.busy_until = (
                        max(self.busy_until, time.monotonic()) + len(data) / self.BYTES_PER_S
                    )
                time.sleep(max(0, end - time.monotonic()))
                chunks.put((end + self.ROUND_TRIP_S / 2, data))

    def send_chunks(self, destination: socket.socket, chunks: queue.SimpleQueue[tuple[float, bytes]]) -> None:
        with contextlib.suppress(OSError):
            while True:
                delivery_time, data = chunks.get()
                time.sleep(max(0, delivery_time - time.monotonic()))
                destination.sendall(data)


def read_status_value(path: Path, key: str) -> int:
    return int(path.read_text().split(f"\n{key}:")[1].split()[0])


def measure_duration_ms(action: Callable[[], object]) -> float:
    start = time.monotonic()
    action()
    return (time.monotonic() - start) * 1e3


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + REQUEST_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is false after {REQUEST_TIMEOUT_S} s")
        time.sleep(POLL_INTERVAL_S)


def build_task(board: str, item: str, **fields: object) -> Json:
    return {"op": "create", "board": board, "item": item, "fields": fields}


def settle_directories(testbed: Testbed) -> Figures:
    """Runs the archive and the first tablet in PREPARED_DIR, since a first start does one-time work."""
    nodes = [
        testbed.start_node(testbed.prepared_directory / name)
        for name in ["archive", testbed.list_tablets()[0]]
    ]
    for node in nodes:
        node.create_board()
    time.sleep(3 * SETTLE_DURATION_S)
    for node in nodes:
        node.stop_process()
    return {}


def measure_starts(testbed: Testbed) -> Figures:
    """Starts the archive once and the first tablet five times, until the first commit. Run `settle` first."""
    figures = {}
    for role, name, start_count in [("archive", "archive", 1), ("tablet", testbed.list_tablets()[0], 5)]:
        samples = []
        for _ in range(start_count):
            start = time.monotonic()
            node = testbed.start_node(testbed.prepared_directory / name)
            node.create_board()
            samples.append(((time.monotonic() - start) * 1e3, node.read_cpu_ms(), node.read_memory_mb()))
            node.stop_process()
        for unit, values in zip(["ms", "cpu_ms", "mb"], zip(*samples, strict=True), strict=True):
            figures[f"{role}_{unit}"] = statistics.median(values)
    return figures


def measure_idle_costs(testbed: Testbed) -> Figures:
    """Measures a meeting of two current tablets, and then one of them without a session."""
    archive = testbed.start_copy("archive")
    tablet, peer = map(testbed.start_copy, testbed.list_tablets()[:2])
    for node in (tablet, peer, tablet):
        node.run_meeting(archive, relay=False, metered=True)
    archive.kill_process()
    for _ in range(3):
        tablet.run_meeting(peer)
    meeting_count, idle_duration_s = 100, 40
    initial_cpu_ms = tablet.read_cpu_ms() + peer.read_cpu_ms()
    for _ in range(meeting_count):
        tablet.run_meeting(peer)
    meeting_cpu_ms = (tablet.read_cpu_ms() + peer.read_cpu_ms() - initial_cpu_ms) / meeting_count / 2
    time.sleep(25)
    initial_counts = tablet.count_wake_ups()
    time.sleep(idle_duration_s)
    wake_up_count = sum(
        count - initial_counts.get(thread, 0) for thread, count in tablet.count_wake_ups().items()
    )
    return {"meeting_cpu_ms": meeting_cpu_ms, "wake_ups_per_s": wake_up_count / idle_duration_s}


def measure_download(node: Node, archive: Node, **options: bool) -> Figures:
    """Lets `node` meet `archive`, while a client commits on `node` every 50 ms."""
    board = node.create_board()
    time.sleep(SETTLE_DURATION_S)
    latencies_ms: list[float] = []
    with ThreadPoolExecutor() as executor:
        start, meeting = time.monotonic(), executor.submit(node.run_meeting, archive, **options)
        while not meeting.done():
            operations = [build_task(board, f"task-{len(latencies_ms)}", title="Clear the road")]
            latencies_ms.append(measure_duration_ms(lambda: node.commit_operations(operations)))  # noqa: B023
            time.sleep(0.05)
        entry_count = meeting.result()["entries_received"]
    figures = {"entries": entry_count, "s": time.monotonic() - start, "slowest_commit_ms": max(latencies_ms)}
    return figures | {"peak_mb": node.read_memory_mb("VmHWM")}


def measure_refill(testbed: Testbed) -> Figures:
    archive, empty_archive = testbed.start_copy("archive"), testbed.start_empty_node("empty", is_archive=True)
    figures = measure_download(empty_archive, archive)
    empty_archive.run_meeting(archive)
    wait_until(lambda: bool(empty_archive.read_hashes() == archive.read_hashes()))
    return figures


def measure_backlog(testbed: Testbed) -> Figures:
    """A tablet downloads the whole fleet's entries: as a courier, or before 0.6.0 by default."""
    version = subprocess.run(
        [testbed.executable, "--version"], check=True, capture_output=True, text=True
    ).stdout
    options = {} if " 0.5." in version else {"courier": True}
    return measure_download(
        testbed.start_copy(testbed.list_tablets()[0]), testbed.start_copy("archive"), **options
    )


def add_archives(testbed: Testbed) -> Figures:
    """Adds three refilled archives to PREPARED_DIR."""
    archive = testbed.start_node(testbed.prepared_directory / "archive")
    nodes = [testbed.start_empty_node(name, is_archive=True) for name in ARCHIVE_NAMES[1:]]
    with ThreadPoolExecutor() as executor:
        for _ in range(2):
            list(executor.map(lambda node: node.run_meeting(archive), nodes))
    for node in nodes:
        node.stop_process()
        shutil.move(node.directory, testbed.prepared_directory)
    archive.stop_process()
    return {}


def measure_archive_rate(testbed: Testbed, archive_count: int) -> float:
    """Returns the catch-ups per second of all tablets, divided among archives with live sessions."""
    cores = sorted(os.sched_getaffinity(0))
    archive_cores = [cores[index * CORES_PER_ARCHIVE :][:CORES_PER_ARCHIVE] for index in range(archive_count)]
    tablet_cores = cores[len(ARCHIVE_NAMES) * CORES_PER_ARCHIVE :]
    with ThreadPoolExecutor(len(testbed.list_tablets())) as executor:
        archives = list(executor.map(testbed.start_copy, ARCHIVE_NAMES, archive_cores))
        tablets = list(
            executor.map(lambda name: testbed.start_copy(name, tablet_cores), testbed.list_tablets())
        )
        for index, archive in enumerate(archives):
            for peer in archives[:index]:
                archive.run_meeting(peer)
                archive.call_api("PATCH", "peers", {"add": [{"address": peer.addresses["listen"]}]})
        time.sleep(5)

        def run_catch_up(index: int) -> float:
            report = tablets[index].run_meeting(archives[index % archive_count], relay=False, metered=True)
            return float(report["current_after_ms"]) / 1e3

        return len(tablets) / max(executor.map(run_catch_up, range(len(tablets))))


def measure_scale_out(testbed: Testbed) -> Figures:
    """Compares one archive with four, each on two cores. Run `add-archives` first."""
    figures = {}
    for archive_count in (1, len(ARCHIVE_NAMES)):
        with contextlib.ExitStack() as cleanup:
            run_testbed = Testbed(testbed.executable, testbed.prepared_directory, cleanup)
            figures[f"per_s_from_{archive_count}"] = measure_archive_rate(run_testbed, archive_count)
    return figures


def measure_queries(testbed: Testbed) -> Figures:
    """Median ms of queries on 40,000 items, and from a commit to its update on 100 and on 40,000."""
    node, figures = testbed.start_empty_node("tablet", is_archive=False), {}
    boards: list[str] = []
    for board_count in (1, 400):
        while len(boards) < board_count:
            boards.append(node.create_board())
            node.commit_operations(
                [
                    build_task(
                        boards[-1],
                        f"task-{number}",
                        title=f"Clear road {number * 7919 % 40009} near Peñasco",
                        crew=number % 100,
                        status=["open", "assigned", "done"][number % 3],
                        is_urgent=number % 7 == 0,
                    )
                    for number in range(100 * len(boards) - 100, 100 * len(boards))
                ]
            )
        figures[f"update_{100 * board_count}"] = measure_updates(node, boards[0])
    queries: dict[str, tuple[Json, int]] = {
        "eq": ({"where": [{"field": "crew", "op": "eq", "value": 12}]}, 400),
        "first_200": ({"sort": "title", "limit": 200}, 200),
        "search": ({"search": "road 7919"}, 1),
        "all": ({}, 40000),
        "all_sorted": ({"sort": "title"}, 40000),
    }
    for name, (query, minimum_row_count) in queries.items():
        row_count = len(node.call_api("POST", "query", query)["rows"])
        if row_count < minimum_row_count:
            raise RuntimeError(
                f"query {query} returned {row_count} rows, expected at least {minimum_row_count}"
            )
        figures[name] = statistics.median(
            measure_duration_ms(lambda: node.open_request("POST", "query", query).read())  # noqa: B023
            for _ in range(21)
        )
    return figures


def measure_updates(node: Node, board: str) -> float:
    with node.open_request("POST", "query", {"follow": True}) as stream:

        def read_event() -> None:
            while not stream.readline().startswith(b"data:"):
                pass

        def commit_edit() -> None:
            fields = {"note": os.urandom(8).hex()}
            node.commit_operations([{"op": "set", "board": board, "item": "task-0", "fields": fields}])
            read_event()

        read_event()
        return statistics.median(measure_duration_ms(commit_edit) for _ in range(101))


def start_pair(testbed: Testbed) -> tuple[Node, Node, str]:
    """Returns an archive, a tablet and a board that both store."""
    archive, tablet = testbed.start_empty_node("archive", True), testbed.start_empty_node("tablet", False)
    board = tablet.create_board()
    tablet.run_meeting(archive)
    return archive, tablet, board


def measure_alerts(testbed: Testbed) -> Figures:
    """Seconds from dialing on the satellite link until an alert arrives, behind 2.4 MB each way."""
    archive, tablet, board = start_pair(testbed)
    alert_ids = []
    for node in (archive, tablet):
        for index in range(12):
            node.commit_operations(
                [build_task(board, f"{node.directory.name}-{index}", note=os.urandom(10**5).hex())]
            )
        alert_ids.append(node.call_api("POST", "alerts", {"boards": [board], "text": "Evacuate"})["id"])
    proxy = SatelliteProxy(archive.addresses["listen"])
    start = time.monotonic()
    tablet.call_api("PATCH", "peers", {"add": [{"address": proxy.address}]})

    def wait_for_alert(node: Node, alert_id: str) -> float:
        wait_until(lambda: any(alert["id"] == alert_id for alert in node.call_api("GET", "alerts")["alerts"]))
        return time.monotonic() - start

    with ThreadPoolExecutor() as executor:
        return dict(
            zip(["down_s", "up_s"], executor.map(wait_for_alert, [tablet, archive], alert_ids), strict=True)
        )


def measure_attachments(testbed: Testbed) -> Figures:
    """Peak memory after attachments of 1 and of 100 MB have reached an archive, and the disk use."""
    archive, tablet, _ = start_pair(testbed)
    figures = {}

    def count_disk_bytes() -> int:
        return sum(path.stat().st_blocks * 512 for path in tablet.directory.rglob("*"))

    for size_mb in (1, 100):
        content, initial_bytes = os.urandom(size_mb * 10**6), count_disk_bytes()
        tablet.call_api("POST", "blobs", content)
        figures[f"upload_ms_{size_mb}"] = measure_duration_ms(lambda: tablet.run_meeting(archive))
        if archive.open_request("GET", f"blobs/{hashlib.sha256(content).hexdigest()}").read() != content:
            raise RuntimeError(f"the archive lacks the attachment of {size_mb} MB")
        figures[f"tablet_mb_{size_mb}"] = tablet.read_memory_mb("VmHWM")
        figures[f"archive_mb_{size_mb}"] = archive.read_memory_mb("VmHWM")
        figures["disk_ratio"] = (count_disk_bytes() - initial_bytes) / len(content)
    return figures


MEASUREMENTS = {
    "settle": settle_directories,
    "starts": measure_starts,
    "idle": measure_idle_costs,
    "refill": measure_refill,
    "backlog": measure_backlog,
    "add-archives": add_archives,
    "scale-out": measure_scale_out,
    "queries": measure_queries,
    "alerts": measure_alerts,
    "attachments": measure_attachments,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=MEASUREMENTS)
    parser.add_argument("executable", metavar="EXECUTABLE")
    parser.add_argument(
        "prepared_directory", metavar="PREPARED_DIR", type=Path, nargs="?", default=Path(os.devnull)
    )
    arguments = parser.parse_args()
    with contextlib.ExitStack() as cleanup:
        testbed = Testbed(arguments.executable, arguments.prepared_directory, cleanup)
        figures = MEASUREMENTS[arguments.measurement](testbed)
    print(*(f"{name}={value:.{0 if value >= 100 else 2}f}" for name, value in figures.items()))


if __name__ == "__main__":
    main()
