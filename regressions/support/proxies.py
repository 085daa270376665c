"""Proxies for a satellite link and for stalled connections."""

import contextlib
import queue
import socket
import threading

from support.fleet import Proxy


class SatelliteProxy(Proxy):
    """A link of 20 kB/s with a round trip of 600 ms. It buffers about one round trip, so senders get back pressure."""

    def __init__(self, target, cut_after_bytes):
        super().__init__(target, round_trip_s=0.6, cut_after_bytes=cut_after_bytes, bytes_per_s=20_000)
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2_048)

    def accept_connection(self):
        try:
            client, server = self.listener.accept()[0], socket.socket()
            self.sockets += [client, server]
            server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2_048)
            server.connect(("127.0.0.1", self.get_target_port()))
            for direction, (source, destination) in enumerate([(client, server), (server, client)]):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks = queue.Queue(maxsize=8)
                threading.Thread(target=self.receive_chunks, args=(source, chunks), daemon=True).start()
                threading.Thread(target=self.send_chunks, args=(direction, destination, chunks), daemon=True).start()
        except OSError:
            self.close()


class StallingProxy:
    """Forwards all connections to `target`. `stall_connections` silences the open ones without closing them."""

    def __init__(self, target):
        self.target, self.stall_events, self.sockets = target, [], []
        self.remaining_bytes, self.stalls_redials = None, False
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
        self.listen_port = self.listener.getsockname()[1]
        self.has_stalled = threading.Event()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def stall_connections(self, after_bytes=0):
        """Stalls the open connections once they have carried `after_bytes` more. Later connections work, unless
        `stalls_redials` is set."""
        self.remaining_bytes = after_bytes or None
        if not after_bytes:
            for event in self.stall_events:
                event.set()
            self.has_stalled.set()

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                client, server, is_stalled = self.listener.accept()[0], socket.socket(), threading.Event()
                server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
                server.connect(("127.0.0.1", self.target.listen_port))
                self.sockets += [client, server]
                self.stall_events.append(is_stalled)
                if self.stalls_redials and self.has_stalled.is_set():
                    is_stalled.set()
                for pair in [(client, server), (server, client)]:
                    threading.Thread(target=self.forward_bytes, args=(*pair, is_stalled), daemon=True).start()

    def forward_bytes(self, source, destination, is_stalled):
        with contextlib.suppress(OSError):
            while (data := source.recv(16 << 10)) and not is_stalled.is_set():
                destination.sendall(data)
                if (remaining_bytes := self.remaining_bytes) is not None:
                    self.stall_connections(max(0, remaining_bytes - len(data)))
            if not is_stalled.is_set():
                destination.shutdown(socket.SHUT_WR)
