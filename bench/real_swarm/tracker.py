"""An HTTP tracker that lists the online peers to the host, and the host to the peers that replace others."""

import struct
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from ipaddress import IPv4Address
from multiprocessing.sharedctypes import RawArray, RawValue
from urllib.parse import parse_qsl, urlsplit

import libtorrent
from harness.process import Json

from .peers import Peer
from .relay import HOST_ADDRESS, HOST_PUBLIC_ADDRESS, get_public_address

TRACKER_PORT, HOST_PEER_PORT = 19000, 19001
TRACKER_URL = f"http://{HOST_ADDRESS}:{TRACKER_PORT}/announce"
INTERVAL_S, MIN_INTERVAL_S = 1800, 900
RECORDED_PARAMETERS = ("event", "uploaded", "downloaded", "left")


def pack_endpoint(address: IPv4Address, port: int) -> bytes:
    return address.packed + struct.pack("!H", port)


class Tracker:
    """is_online and is_host_listed are shared with the processes that are forked."""

    def __init__(self, peers: list[Peer]) -> None:
        self.is_online = RawArray("b", len(peers))
        self.is_host_listed = RawValue("b", False)
        self.host_announces: list[Json] = []
        self._peers = peers

    def start(self) -> None:
        answer_announce = self._answer_announce

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_response_only(200)
                self.end_headers()
                self.wfile.write(answer_announce(dict(parse_qsl(urlsplit(self.path).query))))

        server = ThreadingHTTPServer((str(HOST_ADDRESS), TRACKER_PORT), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def _answer_announce(self, query: dict[str, str]) -> bytes:
        if query.get("port") == str(HOST_PEER_PORT):
            self.host_announces.append(
                {"time": time.monotonic()} | {key: query.get(key) for key in RECORDED_PARAMETERS}
            )
            self.is_host_listed.value = query.get("event") != "stopped"
            endpoints = [(get_public_address(peer), peer.port) for peer in self._peers if self.is_online[peer.index]]
        else:
            endpoints = [(HOST_PUBLIC_ADDRESS, HOST_PEER_PORT)] if self.is_host_listed.value else []
        peers = b"".join(pack_endpoint(*endpoint) for endpoint in endpoints)
        return bytes(libtorrent.bencode({"interval": INTERVAL_S, "min interval": MIN_INTERVAL_S, "peers": peers}))
