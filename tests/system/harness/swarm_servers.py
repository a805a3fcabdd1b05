"""Trackers, web seeds, a DHT node and a lossy link on loopback, which record what they receive."""

import random
import re
import select
import socket
import struct
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from socketserver import BaseRequestHandler, UDPServer
from typing import Any
from urllib.parse import parse_qsl, unquote, urlsplit

import libtorrent

# The status, the headers and the body.
Reply = tuple[int, dict[str, str], bytes]
Responder = Callable[[BaseHTTPRequestHandler], Reply]


@dataclass
class RecordingServer:
    url: str = ""
    connection_count: int = 0
    open_connections: set[socket.socket] = field(default_factory=set)
    # Each is a path with its query.
    targets: list[str] = field(default_factory=list)

    def list_announces(self) -> list[dict[str, str]]:
        return [dict(parse_qsl(urlsplit(target).query, encoding="latin-1")) for target in self.targets]


@contextmanager
def run_http_server(respond: Responder, address: str = "127.0.0.1") -> Iterator[RecordingServer]:
    record = RecordingServer()

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def handle(self) -> None:
            record.connection_count += 1
            record.open_connections.add(self.connection)
            with suppress(ConnectionError):
                super().handle()
            record.open_connections.remove(self.connection)

        def do_GET(self) -> None:
            record.targets.append(self.path)
            status, headers, body = respond(self)
            self.send_response_only(status)
            for name, value in (headers | {"Content-Length": str(len(body))}).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer((address, 0), Handler) as server:
        record.url = f"http://{address}:{server.server_address[1]}"
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield record
        finally:
            server.shutdown()


def answer_announces(peers: list[tuple[str, int]], **fields: Any) -> Responder:
    """Return a tracker that lists peers. An underscore in a key of fields stands for a space."""
    compact_peers = b"".join(socket.inet_aton(address) + struct.pack("!H", port) for address, port in peers)
    reply = {"interval": 1800, "peers": compact_peers} | {key.replace("_", " "): value for key, value in fields.items()}
    return lambda _request: (200, {}, libtorrent.bencode(reply))


def serve_files(directory: Path) -> Responder:
    """Return a web server for range requests."""

    def respond(request: BaseHTTPRequestHandler) -> Reply:
        path = directory / unquote(request.path).lstrip("/")
        if not path.is_file():
            return 404, {}, b"not found"
        first, last = map(int, re.findall(r"\d+", request.headers["Range"]))
        with path.open("rb") as file:
            file.seek(first)
            return 206, {"Content-Range": f"bytes {first}-{last}/{path.stat().st_size}"}, file.read(last + 1 - first)

    return respond


def redirect_to(url: str) -> Responder:
    return lambda request: (302, {"Location": url + request.path}, b"moved")


@dataclass
class DhtNode:
    address: str
    # In hexadecimal, those of all queries.
    info_hashes: set[str] = field(default_factory=set)


@contextmanager
def run_dht_node() -> Iterator[DhtNode]:
    """Yield a node that answers every query, and knows no other node and no peer."""

    class Handler(BaseRequestHandler):
        def handle(self) -> None:
            query = libtorrent.bdecode(self.request[0])
            if info_hash := query[b"a"].get(b"info_hash"):
                node.info_hashes.add(info_hash.hex())
            reply = {"t": query[b"t"], "y": "r", "r": {"id": b"n" * 20, "token": b"token", "nodes": b""}}
            self.request[1].sendto(libtorrent.bencode(reply), self.client_address)

    with UDPServer(("127.0.0.4", 0), Handler) as server:
        node = DhtNode(f"127.0.0.4:{server.server_address[1]}")
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield node
        finally:
            server.shutdown()


@contextmanager
def run_lossy_udp_relay(server: tuple[str, int], loss_ratio: float) -> Iterator[tuple[str, int]]:
    """Yield an address without a TCP listener that forwards one client's datagrams to server and back."""
    generator, is_stopped = random.Random(1), threading.Event()

    def forward_datagrams(relay: socket.socket) -> None:
        client = server
        while not is_stopped.is_set():
            if select.select([relay], [], [], 0.05)[0]:
                datagram, sender = relay.recvfrom(65536)
                client = client if sender == server else sender
                if generator.random() >= loss_ratio:
                    relay.sendto(datagram, client if sender == server else server)

    with socket.socket(type=socket.SOCK_DGRAM) as relay:
        relay.bind(("127.0.0.3", 0))
        thread = threading.Thread(target=forward_datagrams, args=(relay,))
        thread.start()
        try:
            yield relay.getsockname()
        finally:
            is_stopped.set()
            thread.join()
