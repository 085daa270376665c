#!/usr/bin/env python3
"""Lets prepared tablets catch up at once over the kernel's TCP, on many machines (docs/internals/tools.md).

`start`, `reassign` and `measure` run on each machine of tablets. `hashes` runs everywhere once all have
settled, and `report` merges their output. Any release since 0.3.0 can be measured.
"""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Json = dict[str, Any]

PEER_PORT = 7420
API_PORT = 7421
POLL_INTERVAL_S = 0.5
REQUEST_TIMEOUT_S = 120
START_TIMEOUT_S = 400


def call_api(data_directory: Path, method: str, path: str, body: Json | None = None) -> Json:
    address = (data_directory / "api-address").read_text().strip()
    token = (data_directory / "api-token").read_text().strip()
    request = urllib.request.Request(
        f"http://{address}/v1/{path}",
        None if body is None else json.dumps(body).encode(),
        {"Authorization": f"Bearer {token}", "Content-Type": "application/json"},
        method=method,
    )
    with urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_S) as response:
        result: Json = json.load(response)
        return result


def list_sessions(data_directory: Path) -> list[Json]:
    """Empty while the node does not answer."""
    try:
        return list(call_api(data_directory, "GET", "sessions")["sessions"])
    except OSError:
        return []


def get_tablet_address(index: int) -> str:
    """The address of the namespace `tablet-INDEX` of create_links.sh."""
    return f"10.200.{index + 1}.1"


def start_tablets(arguments: argparse.Namespace) -> None:
    """Starts a node in each namespace, and returns once each has met its crew. The nodes keep running."""
    directories, crew_size = arguments.data_directories, arguments.crew_size
    for index, directory in enumerate(directories):
        address = get_tablet_address(index)
        command = ["ip", "netns", "exec", f"tablet-{index}", arguments.executable, "node", "--no-discovery"]
        command += ["--data-dir", directory, "--api", f"{address}:{API_PORT}"]
        for mate_index in range(index - index % crew_size, index):
            command += ["--peer", f"{get_tablet_address(mate_index)}:{PEER_PORT}"]
        with directory.with_suffix(".log").open("a") as log:
            process_id = subprocess.Popen(command, stdout=log, stderr=log).pid
        directory.with_suffix(".pid").write_text(f"{process_id}\n")
    deadline = time.monotonic() + START_TIMEOUT_S
    for directory in directories:
        while True:
            try:
                sessions = call_api(directory, "GET", "sessions")["sessions"]
                if sum(session["is_complete"] for session in sessions) >= crew_size - 1:
                    break
            except OSError:
                pass
            if time.monotonic() > deadline:
                sys.exit(f"{directory} has not met its crew within timeout {START_TIMEOUT_S} s")
            time.sleep(POLL_INTERVAL_S)


def reassign_crews(arguments: argparse.Namespace) -> None:
    """Gives one crew in `interval` the boards of the crew at the other end of the list."""
    directories, crew_size = arguments.data_directories, arguments.crew_size
    lists = [call_api(path, "GET", "boards?replicated_only=true")["boards"] for path in directories]
    boards = [{board["id"] for board in board_list} for board_list in lists]
    for index, directory in enumerate(directories):
        if (arguments.first_crew + index // crew_size) % arguments.interval == 0:
            joined = boards[-1 if 2 * index < len(directories) else 0]
            change = {"join": list(joined), "leave": list(boards[index] - joined)}
            call_api(directory, "PATCH", "replica-set", change)


def has_joined_boards(data_directory: Path) -> bool:
    return bool(call_api(data_directory, "GET", "status")["joining_board_count"] == 0)


def read_process_usage(process_id: int) -> tuple[float, int]:
    """The CPU seconds of the process, and the number of its threads that wait for the disk."""
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    disk_wait_count = 0
    for path in Path(f"/proc/{process_id}/task").glob("*/stat"):
        with contextlib.suppress(OSError):
            disk_wait_count += path.read_text().rpartition(") ")[2].startswith("D")
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), disk_wait_count


def measure_catch_up(directory: Path, archives: list[str], start_s: float, timeout_s: float) -> Json:
    """Adds `archives` as live peers, and waits until the node is current and joins no board.

    Each of the `samples` is [seconds, bytes sent, bytes received, CPU seconds, threads in disk wait].
    """
    process_id = int(directory.with_suffix(".pid").read_text())
    initial_cpu_s = read_process_usage(process_id)[0]
    time.sleep(max(0, start_s - time.time()))
    call_api(directory, "PATCH", "peers", {"add": [{"address": address} for address in archives]})
    open_counts: dict[str, tuple[int, int]] = {}
    samples, sent_bytes, received_bytes, current_after_s = [], 0, 0, None
    while current_after_s is None and time.time() < start_s + timeout_s:
        time.sleep(POLL_INTERVAL_S)
        sessions = [session for session in list_sessions(directory) if session["is_peer_archive"]]
        for session in sessions:
            counts, previous = (session["bytes_sent"], session["bytes_received"]), (0, 0)
            if sum(open_counts.get(session["address"], previous)) <= sum(counts):
                previous = open_counts.get(session["address"], previous)
            sent_bytes += counts[0] - previous[0]
            received_bytes += counts[1] - previous[1]
            open_counts[session["address"]] = counts
        elapsed_s, (cpu_s, disk_wait_count) = round(time.time() - start_s, 2), read_process_usage(process_id)
        samples.append(
            [elapsed_s, sent_bytes, received_bytes, round(cpu_s - initial_cpu_s, 2), disk_wait_count]
        )
        if any(session["is_current"] for session in sessions) and has_joined_boards(directory):
            current_after_s = elapsed_s
    record = {"name": directory.name, "current_after_s": current_after_s}
    return record | {"bytes": sent_bytes + received_bytes, "samples": samples}


def measure_catch_ups(arguments: argparse.Namespace) -> None:
    start_s = arguments.start_time or time.time()

    def print_catch_up(directory: Path) -> None:
        record = measure_catch_up(directory, arguments.archives, start_s, arguments.timeout_s)
        print(json.dumps(record, separators=(",", ":")) + "\n", end="", flush=True)

    with ThreadPoolExecutor(len(arguments.data_directories)) as executor:
        list(executor.map(print_catch_up, arguments.data_directories))


def print_hashes(arguments: argparse.Namespace) -> None:
    for directory in arguments.data_directories:
        boards = call_api(directory, "POST", "read", {"hashes_only": True})["boards"]
        hashes = {board: content["hash"] for board, content in boards.items()}
        print(json.dumps({"name": directory.name, "hashes": hashes}))


def print_report(arguments: argparse.Namespace) -> None:
    """Exits non-zero unless every tablet became current and shows the boards of the device `archive`."""
    records = [json.loads(line) for path in arguments.files for line in path.read_text().splitlines()]
    hashes = {record["name"]: record["hashes"] for record in records if "hashes" in record}
    # A machine that restarts measures again. The first record of each tablet counts.
    catch_ups = {record["name"]: record for record in reversed(records) if "bytes" in record}
    for name in hashes.keys() - catch_ups.keys() - {"archive", "archive-2"}:
        catch_ups[name] = {"current_after_s": None, "bytes": None}
    for key in ("current_after_s", "bytes"):
        values = sorted(float("inf") if record[key] is None else record[key] for record in catch_ups.values())
        p99 = values[-(len(values) // 100) - 1]
        print(f"{key}: p50 {statistics.median(values):.1f}, p99 {p99:.1f}, max {values[-1]:.1f}")
    incomplete_count = sum(record["current_after_s"] is None for record in catch_ups.values())
    differing_names = [
        name
        for name in catch_ups
        if not hashes.get(name) or not hashes[name].items() <= hashes["archive"].items()
    ]
    print(f"{len(catch_ups)} tablets, {incomplete_count} not current, {len(differing_names)} differ")
    if incomplete_count or differing_names:
        sys.exit(f"failed; the first tablets that differ are {differing_names[:5]}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    start, measure, hashes, report = map(commands.add_parser, ("start", "measure", "hashes", "report"))
    start.add_argument("--executable", required=True)
    start.add_argument(
        "--crew-size", type=int, default=5, help="consecutive tablets with live Wi-Fi sessions"
    )
    start.set_defaults(run=start_tablets)
    reassign = commands.add_parser("reassign")
    reassign.add_argument("--crew-size", type=int, default=5)
    reassign.add_argument("--interval", type=int, default=14)
    reassign.add_argument("--first-crew", type=int, default=0, help="the crews on earlier machines")
    reassign.set_defaults(run=reassign_crews)
    measure.add_argument("--archive", dest="archives", action="append", required=True, metavar="HOST:PORT")
    measure.add_argument("--timeout-s", type=float, default=300)
    measure.add_argument("--start-time", type=float, help="the Unix time at which all machines dial")
    measure.set_defaults(run=measure_catch_ups)
    hashes.set_defaults(run=print_hashes)
    for command in (start, reassign, measure, hashes):
        command.add_argument("data_directories", type=Path, nargs="+")
    report.add_argument("files", type=Path, nargs="+")
    report.set_defaults(run=print_report)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
