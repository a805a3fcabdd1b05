"""The network between a viewer and a host, with a bandwidth limit and faults."""

import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from socketserver import BaseRequestHandler, ThreadingTCPServer

BLOCK_SIZE = 16384


class ViewerProxy(ThreadingTCPServer):
    """Forwards to target_address, and changes no byte.

    on_request gets each block of a request first. It may sleep, or raise an OSError to close that connection.
    """

    daemon_threads = True

    def __init__(self, target_address: str) -> None:
        super().__init__(("127.0.0.1", 0), ViewerProxyConnection)
        self.url = f"http://127.0.0.1:{self.server_address[1]}"
        self.target_address = target_address
        self.bytes_per_second = float("inf")
        self.on_request: Callable[[bytes], None] = lambda block: None
        self._busy_until = 0.0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def delay_response(self, block: bytes) -> None:
        self._busy_until = max(self._busy_until, time.monotonic() - 0.005) + len(block) / self.bytes_per_second
        time.sleep(max(self._busy_until - time.monotonic(), 0))

    def close(self) -> None:
        self.shutdown()
        self.server_close()


def forward_blocks(source: socket.socket, target: socket.socket, on_block: Callable[[bytes], None]) -> None:
    with suppress(OSError):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while block := source.recv(BLOCK_SIZE):
            on_block(block)
            target.sendall(block)
    with suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


class ViewerProxyConnection(BaseRequestHandler):
    server: ViewerProxy

    def handle(self) -> None:
        host, port = self.server.target_address.split(":")
        with suppress(OSError), socket.create_connection((host, int(port))) as target:
            arguments = (target, self.request, self.server.delay_response)
            threading.Thread(target=forward_blocks, args=arguments, daemon=True).start()
            forward_blocks(self.request, target, lambda block: self.server.on_request(block))
