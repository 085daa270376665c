"""A TCP proxy in front of one slow link, as in a satellite terminal."""

import contextlib
import queue
import socket
import threading
import time


class SharedProxy:
    """All connections share `bytes_per_s` in each direction, with a round trip of 600 ms."""

    def __init__(self, target, bytes_per_s):
        self.bytes_per_s = bytes_per_s
        self.target, self.lock, self.free_times, self.byte_counts = target, threading.Lock(), [0, 0], [0, 0]
        self.listener, self.connection_count = socket.create_server(("127.0.0.1", 0)), 0
        self.listen_port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, has_ended = self.listener.accept()[0], threading.Event()
            server = socket.create_connection(("127.0.0.1", self.target.listen_port))
            self.connection_count += 1
            for direction, (source, destination) in enumerate([(client, server), (server, client)]):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks = queue.SimpleQueue()
                threading.Thread(
                    target=self.receive_chunks, args=(direction, source, chunks, has_ended), daemon=True
                ).start()
                threading.Thread(target=self.send_chunks, args=(destination, chunks, has_ended), daemon=True).start()

    def receive_chunks(self, direction, source, chunks, has_ended):
        with contextlib.suppress(OSError):
            while not has_ended.is_set() and (data := source.recv(500)):
                with self.lock:
                    due_time = max(self.free_times[direction], time.monotonic() - 0.02) + len(data) / self.bytes_per_s
                    self.free_times[direction] = due_time
                    self.byte_counts[direction] += len(data)
                time.sleep(max(0, due_time - time.monotonic()))
                chunks.put((due_time + 0.3, data))
        if direction == 1:
            has_ended.set()
        chunks.put((0, b""))

    def send_chunks(self, destination, chunks, has_ended):
        try:
            while (chunk := chunks.get())[1]:
                time.sleep(max(0, chunk[0] - time.monotonic()))
                destination.sendall(chunk[1])
            destination.shutdown(socket.SHUT_WR)
        except OSError:
            has_ended.set()
