"""A loopback TCP proxy that delays, throttles, stalls and cuts connections."""

import contextlib
import queue
import socket
import threading
import time
from collections.abc import Callable

Address = tuple[str, int]
NO_BYTE_LIMIT = 1 << 60


class Proxy:
    """Forwards to `get_target()`. A connection is cut after `byte_limit` bytes in one direction."""

    def __init__(
        self,
        get_target: Callable[[], Address | None],
        round_trip_s: float = 0.0,
        bytes_per_s: float = float("inf"),
        byte_limit: int = NO_BYTE_LIMIT,
    ) -> None:
        self.get_target = get_target
        self.round_trip_s = round_trip_s
        self.bytes_per_s = bytes_per_s
        self.byte_limit = byte_limit
        # While it is cleared, the link is silent: neither bytes nor the end of a stream pass.
        self.forwarding_event = threading.Event()
        self.forwarding_event.set()
        # Nothing is delivered before these times, towards the target and from it.
        self.stall_end_times = [0.0, 0.0]
        self.sockets: list[socket.socket] = []
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def cut_connections(self) -> None:
        sockets, self.sockets = self.sockets, []
        shut_down_sockets(*sockets)

    def stall(self, direction: int, duration_s: float) -> None:
        self.stall_end_times[direction] = time.monotonic() + duration_s

    def close(self) -> None:
        shut_down_sockets(self.listener)
        self.cut_connections()
        self.forwarding_event.set()

    def accept_connections(self) -> None:
        with self.listener, contextlib.suppress(OSError):
            while True:
                self.connect_client(self.listener.accept()[0])

    def connect_client(self, client: socket.socket) -> None:
        target = self.get_target()
        server = None
        if target:
            with contextlib.suppress(OSError):
                server = socket.create_connection(target)
        if server is None:
            client.close()
            return
        self.sockets += [client, server]
        for direction, (source, destination) in enumerate(((client, server), (server, client))):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            chunks: queue.Queue[tuple[float, bytes]] = queue.Queue()
            threading.Thread(target=self.read_chunks, args=(source, direction, chunks), daemon=True).start()
            threading.Thread(target=write_chunks, args=(chunks, source, destination), daemon=True).start()

    def read_chunks(
        self, source: socket.socket, direction: int, chunks: queue.Queue[tuple[float, bytes]]
    ) -> None:
        remaining_bytes = self.byte_limit
        with contextlib.suppress(OSError):
            while remaining_bytes and (data := source.recv(min(16_384, remaining_bytes))):
                remaining_bytes -= len(data)
                time.sleep(len(data) / self.bytes_per_s)
                self.forwarding_event.wait()
                sent_time = max(time.monotonic(), self.stall_end_times[direction])
                chunks.put((sent_time + self.round_trip_s / 2, data))
        self.forwarding_event.wait()
        chunks.put((0.0, b""))


def write_chunks(
    chunks: queue.Queue[tuple[float, bytes]], source: socket.socket, destination: socket.socket
) -> None:
    with contextlib.suppress(OSError):
        for delivery_time, data in iter(chunks.get, (0.0, b"")):
            time.sleep(max(0.0, delivery_time - time.monotonic()))
            destination.sendall(data)
    shut_down_sockets(source, destination)


def shut_down_sockets(*sockets: socket.socket) -> None:
    for connection in sockets:
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)
