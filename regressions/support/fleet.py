"""Small fleets of real nodes, with backups, and a proxy for one connection."""

import contextlib
import http.client
import json
import os
import queue
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from support.case import BINARY


class ApiError(Exception):
    def __init__(self, status, code, message):
        super().__init__(f"{status} {code}: {message}")
        self.status, self.code = status, code


class Fleet:
    """A fleet authority and its node processes in a temporary directory."""

    def __init__(self):
        self.nodes = []
        self.directory = tempfile.mkdtemp(prefix="fleet-")
        self.run_command("init")

    def run_command(self, *arguments):
        command = [BINARY, *arguments, "--fleet-dir", self.directory + "/fleet"]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout

    def add_node(self, name, *options, is_archive=False):
        directory = f"{self.directory}/{name}"
        self.run_command("enroll", "--data-dir", directory, "--name", name, *(["--archive"] * is_archive))
        return Node(self, name, directory, options, is_archive).start()

    def request_write_off(self, transaction_id, archive):
        """A refusal is not an error, because a case must also pass if the archive has recovered the entry."""
        try:
            print("write-off:", self.run_command("write-off", transaction_id, "--yes", "--data-dir", archive.directory))
        except subprocess.CalledProcessError as error:
            print("write-off refused:", error.stderr)

    def close(self):
        for node in self.nodes:
            node.kill()
        shutil.rmtree(self.directory, ignore_errors=True)


class Node:
    def __init__(self, fleet, name, directory, options=(), is_archive=False):
        self.fleet, self.name, self.directory, self.options = fleet, name, directory, list(options)
        self.is_archive, self.process, self.api_port, self.listen_port = is_archive, None, None, None
        self.token = Path(directory, "api-token").read_text().strip()
        fleet.nodes.append(self)

    def start(self):
        command = [BINARY, "node", "--data-dir", self.directory, "--no-discovery"]
        command += ["--listen", "127.0.0.1:0", "--api", "127.0.0.1:0", *self.options]
        with open(self.directory + ".log", "ab") as log:
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=log)
        addresses = json.loads(self.process.stdout.readline())
        self.listen_port, self.api_port = (int(addresses[key].split(":")[1]) for key in ("listen", "api"))
        return self

    def kill(self, signal_number=signal.SIGKILL):
        process, self.process, self.api_port, self.listen_port = self.process, None, None, None
        if process:
            process.send_signal(signal_number)
            process.wait()
            process.stdout.close()

    def create_backup(self, suffix="backup"):
        """Copies the data directory while the process is paused, as docs/guide/deployment.md prescribes."""
        path = f"{self.directory}.{suffix}"
        shutil.rmtree(path, ignore_errors=True)
        self.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        shutil.copytree(self.directory, path)
        self.process.send_signal(signal.SIGCONT)
        return path

    def restore_backup(self, path):
        self.kill()
        shutil.rmtree(self.directory)
        shutil.copytree(path, self.directory)
        self.start()

    def send_request(self, method, path, body=None, timeout_s=120, is_json=True):
        port = self.api_port
        if port is None:
            raise ConnectionError(f"{self.name} is not running")
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_s)) as connection:
            content = body if isinstance(body, bytes) or body is None else json.dumps(body)
            connection.request(method, path, content, {"Authorization": "Bearer " + self.token})
            response = connection.getresponse()
            data = response.read()
        if response.status >= 300:
            error = json.loads(data)["error"]
            raise ApiError(response.status, error["code"], error["message"])
        return json.loads(data) if is_json else data.decode()

    def create_board(self, name="board"):
        return self.send_request("POST", "/v1/boards", {"name": name})["id"]

    def change_replica_set(self, join=(), leave=()):
        self.send_request("PATCH", "/v1/replica-set", {"join": list(join), "leave": list(leave)})

    def commit_operations(self, *operations, **keys):
        return self.send_request("POST", "/v1/transactions", {"ops": list(operations), **keys})["id"]

    def attempt_commit(self, *operations, **keys):
        """Returns the transaction id, or None if the node refuses the transaction with a 4xx status."""
        try:
            return self.commit_operations(*operations, **keys)
        except ApiError as error:
            if error.status >= 500:
                raise
            print("refused:", error)
            return None

    def list_conflicts(self):
        return self.send_request("GET", "/v1/conflicts")["conflicts"]

    def read_snapshot(self, **keys):
        return self.send_request("POST", "/v1/read", keys)

    def read_items(self, board):
        return self.read_snapshot(boards=[board])["boards"][board]["items"]

    def read_events(self, cursor):
        text = self.send_request("GET", f"/v1/changes?follow=false&after={cursor}", is_json=False)
        return [json.loads(line[5:]) for line in text.splitlines() if line.startswith("data:")]

    def get_status(self):
        return self.send_request("GET", "/v1/status")

    def get_transaction_state(self, transaction_id):
        return self.send_request("GET", "/v1/transactions/" + transaction_id)["state"]

    def sync_with(self, peer, **keys):
        """One meeting with `peer`, which is a Node or a Proxy."""
        port = peer.listen_port
        if port is None:
            raise ConnectionError("the peer is not running")
        return self.send_request("POST", "/v1/sync", {"address": f"127.0.0.1:{port}", **keys})


class Proxy:
    """Forwards one connection to `target`, with a delay, a rate limit, a cut, or a stall of one direction."""

    def __init__(self, target, round_trip_s=0.0, cut_after_bytes=None, stall=None, bytes_per_s=None):
        self.target, self.delay_s, self.remaining_bytes = target, round_trip_s / 2, cut_after_bytes
        self.stall, self.bytes_per_s = stall, bytes_per_s  # stall is (direction, after_bytes, duration_s).
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.listen_port, self.sockets = self.listener.getsockname()[1], [self.listener]
        threading.Thread(target=self.accept_connection, daemon=True).start()

    def accept_connection(self):
        try:
            client = self.listener.accept()[0]
            self.sockets.append(client)
            server = socket.create_connection(("127.0.0.1", self.get_target_port()))
            self.sockets.append(server)
            for direction, (source, destination) in enumerate([(client, server), (server, client)]):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks = queue.SimpleQueue()
                threading.Thread(target=self.receive_chunks, args=(source, chunks), daemon=True).start()
                threading.Thread(target=self.send_chunks, args=(direction, destination, chunks), daemon=True).start()
        except OSError:
            self.close()

    def get_target_port(self):
        port = self.target.listen_port
        if port is None:
            raise OSError("the target is not running")
        return port

    def receive_chunks(self, source, chunks):
        with contextlib.suppress(OSError):
            while data := source.recv(2048 if self.bytes_per_s else 65536):
                chunks.put((time.monotonic() + self.delay_s, data))
        chunks.put((time.monotonic() + self.delay_s, b""))

    def send_chunks(self, direction, destination, chunks):
        byte_count = 0
        with contextlib.suppress(OSError):
            while True:
                due_time, data = chunks.get()
                time.sleep(
                    max(0, due_time - time.monotonic()) + (len(data) / self.bytes_per_s if self.bytes_per_s else 0)
                )
                byte_count += len(data)
                if self.stall and self.stall[0] == direction and byte_count > self.stall[1]:
                    duration_s, self.stall = self.stall[2], None
                    time.sleep(duration_s)
                if self.remaining_bytes is not None:
                    data = data[: max(0, self.remaining_bytes)]
                    self.remaining_bytes -= len(data)
                if not data:
                    break
                destination.sendall(data)
                if self.remaining_bytes is not None and self.remaining_bytes <= 0:
                    break
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_WR)
        time.sleep(0.05 + 2 * self.delay_s)
        self.close()

    def close(self):
        for connection in self.sockets:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
            connection.close()
