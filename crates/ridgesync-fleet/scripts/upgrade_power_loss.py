#!/usr/bin/env python3
"""Checks that power losses during the first start after an upgrade, and the next writes, lose nothing.

A group is a copy of the directories of `fleet prepare-catch-up`. Run `prepare`, then `interrupt` before
each power loss, and then `check`. The power loss must spare --records-dir.
"""

import argparse
import contextlib
import hashlib
import http.client
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

# Items with this prefix are written after the upgrade.
NEW_PREFIX = "upgraded-"
FINAL_KEY = NEW_PREFIX + "last"
UNSYNCED_CONTENT = b"x" * 8192


class Device:
    """One data directory, its node process and its record of events."""

    def __init__(self, options: argparse.Namespace, group: int, name: str) -> None:
        self.name, self.group, self.is_archive = name, group, name == "archive"
        self.directory = options.data_dir / str(group) / name
        self.record_path = options.records_dir / f"{group}-{name}.jsonl"
        self.executable = options.executable

    def record_event(self, kind: str, **values: Any) -> None:
        with self.record_path.open("a") as file:
            file.write(json.dumps({"kind": kind, "time": time.time(), **values}) + "\n")

    def read_events(self, *kinds: str) -> list[dict[str, Any]]:
        events = map(json.loads, self.record_path.read_text().splitlines())
        return [event for event in events if event["kind"] in kinds]

    def spawn_node(self) -> None:
        command = [self.executable, "node", "--data-dir", self.directory, "--no-discovery"]
        command += ["--listen", "127.0.0.1:0", "--api", "127.0.0.1:0"]
        with self.record_path.with_suffix(".log").open("ab") as log:
            self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)

    def wait_until_ready(self) -> None:
        assert self.process.stdout
        line = self.process.stdout.readline()
        if not line:
            raise ConnectionError(f"{self.directory} exited with status {self.process.wait()} at its start")
        self.addresses = json.loads(line)
        self.token = (self.directory / "api-token").read_text().strip()

    @contextlib.contextmanager
    def run_node(self, stop_signal: int = signal.SIGKILL) -> Iterator[None]:
        self.spawn_node()
        try:
            self.wait_until_ready()
            yield
        finally:
            self.process.send_signal(stop_signal)
            self.process.wait()

    def send_request(self, method: str, path: str, body: Any = None) -> Any:
        with contextlib.closing(http.client.HTTPConnection(self.addresses["api"], timeout=120)) as connection:
            content = None if body is None else json.dumps(body)
            connection.request(method, path, content, {"Authorization": f"Bearer {self.token}"})
            response = connection.getresponse()
            result = json.loads(response.read())
        if response.status >= 300:
            raise RuntimeError(f"{self.directory}: {method} {path} returned {result}")
        return result

    def read_boards(self) -> dict[str, Any]:
        return dict(self.send_request("POST", "/v1/read", {"include_properties": True})["boards"])

    def sync_with(self, peer: "Device") -> None:
        result = self.send_request("POST", "/v1/sync", {"address": peer.addresses["listen"], "relay": False})
        if not result["complete"]:
            raise RuntimeError(f"the meeting of {self.directory} with {peer.name} ended with {result}")

    def send_write(self, boards: list[str], key: str, index: int) -> None:
        """Sends an alert, saves a peer, or creates the item `key` on both `boards`, depending on `index`."""
        if index % 10 == 3:
            body = {"boards": boards[:1], "text": key, "request_id": key}
            self.record_event("alert", key=key, id=self.send_request("POST", "/v1/alerts", body)["id"])
        elif index % 50 == 5:
            address = f"127.0.0.1:{random.randrange(9000, 16000)}"
            self.send_request("PATCH", "/v1/peers", {"add": [{"address": address}], "save": True})
            self.record_event("peer", address=address)
        else:
            operations = [{"op": "create", "board": b, "item": key, "fields": {"title": key}} for b in boards]
            result = self.send_request("POST", "/v1/transactions", {"ops": operations, "request_id": key})
            self.record_event("commit", key=key, id=result["id"], boards=boards)


def list_devices(options: argparse.Namespace, group: int) -> list[Device]:
    """Returns the archive first."""
    names = sorted(path.name for path in (options.data_dir / str(group)).iterdir())
    return [Device(options, group, name) for name in names]


def list_groups(options: argparse.Namespace) -> list[int]:
    return sorted(int(path.name) for path in options.data_dir.iterdir() if path.is_dir())


def hash_boards(boards: dict[str, Any]) -> dict[str, str]:
    """Hashes each board's properties and items, without the items that were written after the upgrade."""
    hashes = {}
    for board_id, board in boards.items():
        items = {key: item for key, item in board["items"].items() if not key.startswith(NEW_PREFIX)}
        content = json.dumps(board | {"items": items}, sort_keys=True)
        hashes[board_id] = hashlib.sha256(content.encode()).hexdigest()[:16]
    return hashes


def read_alerts(device: Device) -> dict[str, list[Any]]:
    alerts = device.send_request("GET", "/v1/alerts")["alerts"]
    return {alert["id"]: [alert["text"], alert["boards"], alert["is_acknowledged"]] for alert in alerts}


def measure_log_mirror(device: Device) -> int:
    return sum(path.stat().st_size for path in device.directory.glob("log-mirror/*"))


def prepare_group(options: argparse.Namespace, group: int) -> None:
    """Lets the previous release write unsent data, and records what it shows."""
    ignore = shutil.ignore_patterns("fleet")
    shutil.copytree(options.template_dir, options.data_dir / str(group), ignore=ignore)
    archive, *tablets = list_devices(options, group)
    with contextlib.ExitStack() as stack:
        for device in (archive, *tablets):
            stack.enter_context(device.run_node(random.choice([signal.SIGKILL, signal.SIGTERM])))
        for device in (*tablets, archive):
            listed = device.send_request("GET", "/v1/boards?replicated_only=true")["boards"]
            board_ids = [board["id"] for board in listed[:2]]
            if not device.is_archive:
                body = {"boards": board_ids, "text": f"for {device.name}"}
                alert_id = archive.send_request("POST", "/v1/alerts", body)["id"]
                device.sync_with(archive)
                device.send_request("POST", f"/v1/alerts/{alert_id}/ack")
            for index in range(60):
                device.send_write(board_ids, f"previous-{device.name}-{index}", index)
            boards = device.read_boards()
            device.record_event(
                "expected",
                boards=board_ids,
                hashes=hash_boards(boards),
                item_count=sum(len(board["items"]) for board in boards.values()),
                alerts=read_alerts(device),
                unarchived_count=device.send_request("GET", "/v1/status")["unarchived_count"],
            )


def write_until_power_loss(device: Device, start_s: float, loss_after_s: float | None) -> None:
    """Aims the loss at the start or at the next writes, by a delayed start or by SIGSTOP."""
    aims_at_start = random.random() < 0.5
    run_s = random.uniform(0, start_s) if aims_at_start else start_s + random.uniform(0, max(start_s, 0.5))
    uses_stop = loss_after_s is None or random.random() < 0.5
    board_ids = device.read_events("expected")[0]["boards"]
    key_prefix = f"{NEW_PREFIX}{device.name}-{len(device.read_events('spawn'))}"
    if not uses_stop and loss_after_s is not None:
        time.sleep(max(0, loss_after_s - run_s))
    device.spawn_node()
    device.record_event("spawn")

    def stop_node() -> None:
        device.process.send_signal(signal.SIGSTOP)
        device.record_event("stop")

    if uses_stop:
        threading.Timer(run_s, stop_node).start()
    try:
        device.wait_until_ready()
        device.record_event("ready")
        # An idle archive copies its log in the background. Otherwise its first commit does.
        time.sleep(random.choice([0, 0, start_s / 2]))
        for index in itertools.count():
            device.send_write(board_ids, f"{key_prefix}-{index}", index)
    except (OSError, RuntimeError, http.client.HTTPException) as error:
        # The power loss can end the node just before this process.
        time.sleep(0.5)
        device.record_event("error", message=repr(error))


def run_until_power_loss(options: argparse.Namespace) -> None:
    """Runs the next groups that have had fewer than their 1 to 3 losses."""
    start_time = time.time()
    lifetime_path, unsynced_path = options.records_dir / "lifetime", options.data_dir / "unsynced"
    loss_after_s = None
    if lifetime_path.exists():
        loss_after_s = float(lifetime_path.read_text().split()[-1])
        with (options.records_dir / "losses.jsonl").open("a") as file:
            is_dropped = not unsynced_path.exists() or unsynced_path.read_bytes() != UNSYNCED_CONTENT
            print(json.dumps({"lifetime_s": loss_after_s, "is_unsynced_dropped": is_dropped}), file=file)
        unsynced_path.unlink(missing_ok=True)
    unsynced_path.write_bytes(UNSYNCED_CONTENT)
    groups = [list_devices(options, group) for group in list_groups(options)]
    groups = [group for group in groups if len(group[0].read_events("round")) <= group[0].group % 3]
    for device in itertools.chain(*groups[: options.concurrent_groups]):
        device.record_event("round", log_mirror_bytes=measure_log_mirror(device))
        start_s = options.archive_start_s if device.is_archive else options.tablet_start_s
        threading.Thread(target=write_until_power_loss, args=(device, start_s, loss_after_s)).start()
    with lifetime_path.open("w", buffering=1) as file:
        while True:
            print(time.time() - start_time, file=file)
            time.sleep(0.02)


def find_missing_commits(device: Device, boards: dict[str, Any]) -> Iterator[str]:
    for commit in device.read_events("commit"):
        for board in commit["boards"]:
            if boards[board]["items"].get(commit["key"], {}).get("fields") != {"title": commit["key"]}:
                yield f"the item {commit['key']} is missing on {board}"


def find_device_failures(device: Device) -> Iterator[str]:
    """Compares the running `device` with its record."""
    expected, boards = device.read_events("expected")[0], device.read_boards()
    if hash_boards(boards) != expected["hashes"]:
        yield "the boards differ from those of the previous release"
    yield from find_missing_commits(device, boards)
    first, second = ({k for k in boards[b]["items"] if k.startswith(NEW_PREFIX)} for b in expected["boards"])
    if first != second:
        yield f"the transactions {first ^ second} show on only one board"
    alerts = read_alerts(device)
    if not all(alerts.get(alert_id) == alert for alert_id, alert in expected["alerts"].items()):
        yield "the alerts differ from those of the previous release"
    for event in device.read_events("commit", "alert"):
        if device.send_request("GET", f"/v1/requests?request_id={event['key']}").get("id") != event["id"]:
            yield f"the request {event['key']} has lost its outcome"
        if event["kind"] == "alert" and event["id"] not in alerts:
            yield f"the alert {event['key']} is missing"
    saved = {peer["address"] for peer in device.send_request("GET", "/v1/peers").get("saved", [])}
    if missing := {event["address"] for event in device.read_events("peer")} - saved:
        yield f"the saved peers {missing} are missing"
    status = device.send_request("GET", "/v1/status")
    if not device.is_archive and status["unarchived_count"] < expected["unarchived_count"] + len(first):
        yield f"unarchived_count is only {status['unarchived_count']}"
    if status["totals"]["damage_count"]:
        yield "the start has found damage"
    yield from (event["message"] for event in device.read_events("error"))


def count_interruptions(device: Device, last_mirror_bytes: int, full_mirror_bytes: int) -> Counter[str]:
    """Classifies each power loss by what the node had done in the round before it."""
    rounds: list[list[dict[str, Any]]] = []
    for event in device.read_events("round", "spawn", "stop", "ready", "commit"):
        if event["kind"] == "round":
            rounds.append([])
        if rounds and event.get("key") != FINAL_KEY:
            rounds[-1].append(event)
    mirror_sizes = [events[0]["log_mirror_bytes"] for events in rounds[1:]] + [last_mirror_bytes]
    counts, has_started = Counter[str](), False
    for events, mirror_bytes in zip(rounds, mirror_sizes, strict=False):
        kinds = Counter(event["kind"] for event in events)
        state = "stopped" if kinds["stop"] else "running"
        if not kinds["spawn"]:
            phase = "before_spawn"
        elif not kinds["ready"]:
            phase = "in_later_start" if has_started else "in_first_start"
        else:
            phase, has_started = "in_writes" if kinds["commit"] else "before_first_commit", True
        counts[f"losses_{phase}_{state}"] += 1
        counts["losses_with_partial_log_mirror"] += 0 < mirror_bytes < 0.9 * full_mirror_bytes
        counts["upgraded_commits"] += kinds["commit"]
    counts["directories"] = 1
    counts["previous_items"] = device.read_events("expected")[0]["item_count"]
    for event in device.read_events("commit", "alert", "peer"):
        counts[f"all_{event['kind']}s"] += 1
    return counts


def check_group(options: argparse.Namespace, group: int) -> tuple[Counter[str], list[str]]:
    """Checks each device, the uploads to the archive, and the archive after the loss of its database."""
    archive, *tablets = devices = list_devices(options, group)
    counts, failures, mirror_bytes = Counter[str](), list[str](), measure_log_mirror(archive)
    try:
        with archive.run_node():
            failures += (f"archive: {failure}" for failure in find_device_failures(archive))
            for tablet in tablets:
                with tablet.run_node():
                    failures += (f"{tablet.name}: {failure}" for failure in find_device_failures(tablet))
                    tablet.sync_with(archive)
            # A commit completes the log mirror.
            archive.send_write(archive.read_events("expected")[0]["boards"], FINAL_KEY, 0)
            boards, alerts = archive.read_boards(), read_alerts(archive)
        for tablet in tablets:
            failures += (f"upload: {failure}" for failure in find_missing_commits(tablet, boards))
            failures += (f"upload: {e['key']}" for e in tablet.read_events("alert") if e["id"] not in alerts)
        for device in devices:
            sizes = (mirror_bytes, measure_log_mirror(device))
            role = "archive" if device.is_archive else "tablet"
            counts.update({f"{role}_{key}": n for key, n in count_interruptions(device, *sizes).items()})
        shutil.rmtree(archive.directory / "store")
        with archive.run_node():
            if archive.read_boards() != boards:
                failures.append("the archive shows other boards after a rebuild from its log mirror")
    except (OSError, RuntimeError, KeyError) as error:
        failures.append(repr(error))
    return counts, [f"group {group}: {failure}" for failure in failures]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["prepare", "interrupt", "check"])
    parser.add_argument("--executable", required=True, help="for prepare, that of the previous release")
    parser.add_argument("--data-dir", type=Path, required=True)
    parser.add_argument("--records-dir", type=Path, required=True)
    parser.add_argument("--template-dir", type=Path, help="the output of fleet prepare-catch-up")
    parser.add_argument("--group-count", type=int, default=12)
    parser.add_argument("--concurrent-groups", type=int, default=2)
    parser.add_argument("--archive-start-s", type=float, default=1, help="the duration of a first start")
    parser.add_argument("--tablet-start-s", type=float, default=0.2)
    options = parser.parse_args()
    if options.command == "interrupt":
        run_until_power_loss(options)
    with ProcessPoolExecutor(options.concurrent_groups) as executor:
        if options.command == "prepare":
            options.records_dir.mkdir(parents=True)
            list(executor.map(prepare_group, itertools.repeat(options), range(options.group_count)))
            os.sync()
            return
        results = list(executor.map(check_group, itertools.repeat(options), list_groups(options)))
    failures = [failure for _, group_failures in results for failure in group_failures]
    counts = sum((group_counts for group_counts, _ in results), Counter())
    print(*failures[:20], json.dumps({**counts, "failures": len(failures)}, sort_keys=True), sep="\n")
    sys.exit(1 if failures else 0)


if __name__ == "__main__":
    main()
