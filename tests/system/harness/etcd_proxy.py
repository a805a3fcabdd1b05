"""A TCP proxy that observes, delays or answers the requests that hosts send to etcd."""

import re
import socket
import socketserver
import threading
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from urllib.parse import urlsplit

from .process import find_free_address, run_command

# Returns the status and body of a reply, or None to pass the request to etcd. A body of None never arrives.
Interceptor = Callable[[], tuple[int, str | None] | None]


def enable_etcd_authentication(etcdctl: list[str]) -> None:
    """Create the users and the role that docs/etcd.md describes."""
    for command in [
        "user add root:root-password",
        "user add playhead:host-password",
        "role add playhead",
        "role grant-permission playhead --prefix readwrite /playhead/",
        "user grant-role playhead playhead",
        "auth enable",
    ]:
        run_command(*etcdctl, *command.split())


def copy_responses(upstream: socket.socket, client: socket.socket) -> None:
    with suppress(OSError):
        while data := upstream.recv(65536):
            client.sendall(data)
        client.shutdown(socket.SHUT_RDWR)


class EtcdProxy(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self, etcd_url: str) -> None:
        self.url = f"http://{find_free_address()}"
        self.etcd = urlsplit(etcd_url)
        # Both by path.
        self.request_counts: Counter[str] = Counter()
        self.interceptors: dict[str, Interceptor] = {}
        address = urlsplit(self.url)
        super().__init__((str(address.hostname), int(address.port or 0)), RequestForwarder)
        threading.Thread(target=self.serve_forever, daemon=True).start()


class RequestForwarder(socketserver.StreamRequestHandler):
    server: EtcdProxy

    def handle(self) -> None:
        address = (self.server.etcd.hostname, int(self.server.etcd.port or 0))
        with suppress(OSError), socket.create_connection(address) as upstream:
            threading.Thread(target=copy_responses, args=(upstream, self.request), daemon=True).start()
            while header := self.read_header():
                self.forward_request(header, upstream)
            upstream.shutdown(socket.SHUT_RDWR)

    def read_header(self) -> bytes:
        lines = []
        while (line := self.rfile.readline()).strip():
            lines.append(line)
        return b"".join(lines)

    def forward_request(self, header: bytes, upstream: socket.socket) -> None:
        length = re.search(rb"content-length: (\d+)", header, re.IGNORECASE)
        body = self.rfile.read(int(length[1]) if length else 0)
        path = urlsplit(header.split()[1].decode()).path
        self.server.request_counts[path] += 1
        if reply := self.server.interceptors.get(path, lambda: None)():
            status, text = reply
            size = 1 if text is None else len(text)
            self.wfile.write(f"HTTP/1.1 {status} Reply\r\nContent-Length: {size}\r\n\r\n{text or ''}".encode())
        else:
            upstream.sendall(header + b"\r\n" + body)
