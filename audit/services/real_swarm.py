"""A tracker, and stock libtorrent, Transmission and aria2 seeders. None of them looks for peers itself."""

import json
import socket
import struct
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import libtorrent

from audit.services.processes import find_free_port, start_process

PIECE_SIZE = 2 << 20
ANNOUNCE_INTERVAL_S = 30


SeederStarter = Callable[[ExitStack, Path, Path, str, int, int], None]


def start_real_swarm(
    stack: ExitStack,
    film: Path,
    directory: Path,
    address: str,
    bytes_per_s: int,
    seeders: list[SeederStarter] | None = None,
) -> bytes:
    """Seed film, a file or directory, until stack closes, at bytes_per_s from each client. Return the torrent."""
    directory.mkdir()
    files = libtorrent.file_storage()
    libtorrent.add_files(files, str(film))
    creator = libtorrent.create_torrent(files, PIECE_SIZE, libtorrent.create_torrent.v1_only)
    libtorrent.set_piece_hashes(creator, str(film.parent))
    torrent_path = directory / "film.torrent"
    torrent_path.write_bytes(libtorrent.bencode(creator.generate()))
    ports = []
    for start_seeder in seeders or [start_libtorrent, start_transmission, start_aria2]:
        ports.append(find_free_port(address))
        start_seeder(stack, torrent_path, film.parent.absolute(), address, ports[-1], bytes_per_s)
        wait_for_port(address, ports[-1])
    return bytes(libtorrent.bencode(creator.generate() | {b"announce": start_tracker(stack, address, ports)}))


def wait_for_port(address: str, port: int) -> None:
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        with socket.socket() as probe:
            if probe.connect_ex((address, port)) == 0:
                return
        time.sleep(0.05)
    raise TimeoutError(f"no seeder listens on {address}:{port} after 30 s")


def start_tracker(stack: ExitStack, address: str, ports: list[int]) -> str:
    """Return the announce URL."""
    peers = b"".join(socket.inet_aton(address) + struct.pack("!H", port) for port in ports)

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(libtorrent.bencode({"interval": ANNOUNCE_INTERVAL_S, "min interval": 1, "peers": peers}))

    server = stack.enter_context(ThreadingHTTPServer((address, find_free_port(address)), Handler))
    threading.Thread(target=server.serve_forever).start()
    stack.callback(server.shutdown)
    return f"http://{address}:{server.server_port}/announce"


def start_libtorrent(
    stack: ExitStack, torrent_path: Path, film_directory: Path, address: str, port: int, bytes_per_s: int
) -> None:
    disabled = {f"enable_{feature}": False for feature in ("dht", "lsd", "upnp", "natpmp")}
    session = libtorrent.session(disabled | {"listen_interfaces": f"{address}:{port}", "dht_bootstrap_nodes": ""})
    flags = libtorrent.torrent_flags.seed_mode
    torrent = session.add_torrent(
        {"ti": libtorrent.torrent_info(str(torrent_path)), "save_path": str(film_directory), "flags": flags}
    )
    torrent.set_upload_limit(bytes_per_s)
    stack.callback(session.remove_torrent, torrent)


def start_transmission(
    stack: ExitStack, torrent_path: Path, film_directory: Path, address: str, port: int, bytes_per_s: int
) -> None:
    directory = torrent_path.with_name("transmission")
    settings = {
        "bind-address-ipv4": address,
        "bind-address-ipv6": "::1",
        "peer-port": port,
        "download-dir": str(film_directory),
        "watch-dir": str(directory),
        "watch-dir-enabled": True,
        "speed-limit-up": bytes_per_s // 1000,
        "speed-limit-up-enabled": True,
        **{f"{feature}-enabled": False for feature in ("dht", "lpd", "port-forwarding", "rpc")},
    }
    directory.mkdir()
    # The daemon renames the torrents that it has loaded.
    (directory / torrent_path.name).write_bytes(torrent_path.read_bytes())
    (directory / "settings.json").write_text(json.dumps(settings))
    start_process(stack, ["transmission-daemon", "--foreground", "--config-dir", directory], directory / "log")


def start_aria2(
    stack: ExitStack, torrent_path: Path, film_directory: Path, address: str, port: int, bytes_per_s: int
) -> None:
    options = (
        f"--no-conf --interface={address} --disable-ipv6 --listen-port={port} --enable-dht=false --enable-dht6=false"
        " --bt-enable-lpd=false --bt-seed-unverified --seed-ratio=0 --auto-save-interval=0 --summary-interval=0"
        f" --max-upload-limit={bytes_per_s}"
    )
    command: list[str | Path] = ["aria2c", *options.split(), "--dir", film_directory, torrent_path]
    start_process(stack, command, torrent_path.with_name("aria2.log"))
