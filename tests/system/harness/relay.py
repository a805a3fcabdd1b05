"""Partitions hosts without privileges: each host advertises a relay that stands in front of its real address."""

import math
import select
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from socketserver import BaseRequestHandler, ThreadingTCPServer


class Relay(ThreadingTCPServer):
    """Forwards to target_address, and silently drops the traffic from and to the relays in isolated_addresses."""

    daemon_threads = True

    def __init__(self, target_address: str, isolated_addresses: set[str]) -> None:
        super().__init__(("127.0.0.1", 0), RelayConnection)
        self.address = f"127.0.0.1:{self.server_address[1]}"
        self.target_address = target_address
        self.isolated_addresses = isolated_addresses
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def close(self) -> None:
        self.shutdown()
        self.server_close()


class RelayConnection(BaseRequestHandler):
    server: Relay

    def handle(self) -> None:
        host, port = self.server.target_address.split(":")
        with suppress(OSError), socket.create_connection((host, int(port))) as target:
            # The first request names the caller's advertised address in a header.
            endpoints = self.server.address + self.request.recv(4096, socket.MSG_PEEK).decode("latin-1")
            has_dropped_data = False
            while True:
                source = select.select([self.request, target], [], [])[0][0]
                if not (data := source.recv(1 << 20)):
                    return
                if any(address in endpoints for address in list(self.server.isolated_addresses)):
                    has_dropped_data = True
                elif has_dropped_data:
                    return
                else:
                    (self.request if source is target else target).sendall(data)


class MeteredRelay(ThreadingTCPServer):
    """Forwards to target_address, and pauses while byte_count, the sum of both directions, exceeds byte_limit."""

    daemon_threads = True

    def __init__(self, target_address: str, byte_limit: float) -> None:
        super().__init__(("127.0.0.1", 0), MeteredConnection)
        self.url = f"http://127.0.0.1:{self.server_address[1]}"
        self.target_address = target_address
        self.byte_count = 0
        self.byte_limit = byte_limit
        # Called with the data of each read from a client, before it is forwarded.
        self.inspect_request: Callable[[bytes], None] = lambda data: None
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def is_paused(self) -> bool:
        return self.byte_count > self.byte_limit

    def close(self) -> None:
        self.byte_limit = math.inf
        self.shutdown()
        self.server_close()


class MeteredConnection(BaseRequestHandler):
    server: MeteredRelay

    def handle(self) -> None:
        host, port = self.server.target_address.split(":")
        with suppress(OSError), socket.create_connection((host, int(port))) as target:
            while data := (source := select.select([self.request, target], [], [])[0][0]).recv(1 << 20):
                while self.server.is_paused():
                    time.sleep(0.02)
                if source is self.request:
                    self.server.inspect_request(data)
                self.server.byte_count += len(data)
                (self.request if source is target else target).sendall(data)
