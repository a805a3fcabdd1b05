"""Hosts, web seeds, trackers and peers in a private network namespace that has only a loopback interface. Needs
root.
"""

import contextlib
import ctypes
import hashlib
import http.client
import http.server
import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse
import warnings
from pathlib import Path

import libtorrent

warnings.simplefilter("ignore", DeprecationWarning)
BINARY_DIRECTORY = Path(os.environ["PLAYHEAD_BIN_DIR"]).resolve()
PLAYHEAD = str(BINARY_DIRECTORY / "playhead")
IS_CONTROL = "--control" in sys.argv
CLONE_NEWNET = 0x40000000
TORRENT_FLAGS = {"v1": libtorrent.create_torrent.v1_only, "v2": libtorrent.create_torrent.v2_only, "hybrid": 0}


class SetupError(Exception):
    pass


def require_setup(condition, message):
    if not condition:
        raise SetupError(message)
    return condition


def wait_until(predicate, timeout_s=30):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


def compute_reference(film_path, rendition, index):
    return subprocess.check_output(
        [BINARY_DIRECTORY / "playhead-worker", "reference", film_path, "--rendition", rendition, "--index", str(index)]
    )


def run_case(case):
    """case(lab) returns (holds, expected, got). Exits with 0 if it holds, 1 if not and 2 if the set-up fails."""
    try:
        with Lab() as lab:
            holds, expected, got = case(lab)
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: {error}", flush=True)
        os._exit(2)
    print(f"{'ok' if holds else 'FAULT'}: expected: {expected}; got: {got}", flush=True)
    os._exit(0 if holds else 1)


class Lab(contextlib.ExitStack):
    def __init__(self):
        super().__init__()
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        require_setup(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "unshare(CLONE_NEWNET) failed")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self.directory = Path(tempfile.mkdtemp(prefix="connector-"))
        self.callback(shutil.rmtree, self.directory, ignore_errors=True)
        self.content_directory = self.directory / "content"
        self.content_directory.mkdir()
        self.last_port = 16000

    def allocate_port(self):
        self.last_port += 1
        return self.last_port

    def create_film(self, relative_path, duration_s=20, bitrate="2M", seed=1, container="matroska"):
        """Write an H.264 and AAC film of constant bit rate below content_directory."""
        path = self.content_directory / relative_path
        path.parent.mkdir(parents=True, exist_ok=True)
        subprocess.run(
            [
                "ffmpeg",
                "-v",
                "error",
                "-y",
                "-f",
                "lavfi",
                "-i",
                f"testsrc2=s=320x180:r=24:d={duration_s},hue=h={seed * 37}",
                "-f",
                "lavfi",
                "-i",
                f"sine=f={200 + seed}:d={duration_s}",
                "-threads",
                "1",
                "-c:v",
                "libx264",
                "-preset",
                "ultrafast",
                "-g",
                "48",
                "-b:v",
                bitrate,
                "-minrate",
                bitrate,
                "-maxrate",
                bitrate,
                "-bufsize",
                bitrate,
                "-x264-params",
                "nal-hrd=cbr",
                "-c:a",
                "aac",
                "-f",
                container,
                path,
            ],
            check=True,
        )
        return path

    def write_file(self, relative_path, content):
        path = self.content_directory / relative_path
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)
        return path

    def create_torrent(self, name, version="v1", piece_size=1 << 18, is_private=False):
        """Return the Torrent of the file or directory content_directory / name, with its files in order of path."""
        root, storage = self.content_directory / name, libtorrent.file_storage()
        for path in sorted(root.rglob("*")) if root.is_dir() else [root]:
            if path.is_file():
                storage.add_file(str(path.relative_to(self.content_directory)), path.stat().st_size)
        creator = libtorrent.create_torrent(storage, piece_size, TORRENT_FLAGS[version])
        creator.set_priv(is_private)
        libtorrent.set_piece_hashes(creator, str(self.content_directory))
        return Torrent(self, creator.generate())

    def start_libtorrent(
        self, torrent, address="127.0.0.2", bytes_per_s=0, directory=None, seed_mode=False, **settings
    ):
        """Start a libtorrent seeder. With seed_mode, it does not check its files."""
        port = self.allocate_port()
        session = libtorrent.session(
            {
                "listen_interfaces": f"{address}:{port}",
                "outgoing_interfaces": address,
                "enable_dht": False,
                "enable_lsd": False,
                "enable_upnp": False,
                "enable_natpmp": False,
                "disable_hash_checks": seed_mode,
                "allow_multiple_connections_per_ip": True,
                **settings,
            }
        )
        parameters = libtorrent.add_torrent_params()
        parameters.ti = libtorrent.torrent_info(torrent.metainfo)
        parameters.save_path = str(directory or self.content_directory)
        parameters.flags = libtorrent.torrent_flags.seed_mode if seed_mode else 0
        handle = session.add_torrent(parameters)
        handle.set_upload_limit(bytes_per_s)
        require_setup(wait_until(lambda: handle.status().is_seeding), "libtorrent does not seed")
        return LibtorrentSeeder(session, handle, (address, port))


class LibtorrentSeeder:
    def __init__(self, session, handle, endpoint):
        self.session, self.handle, self.endpoint = session, handle, endpoint

    def stop_seeding(self):
        self.session.remove_torrent(self.handle)


class Torrent:
    def __init__(self, lab, metainfo):
        self.lab, self.metainfo, self.info = lab, metainfo, metainfo[b"info"]
        self.info_section = libtorrent.bencode(self.info)
        self.v1_hash = hashlib.sha1(self.info_section).hexdigest() if b"pieces" in self.info else None
        self.v2_hash = hashlib.sha256(self.info_section).hexdigest() if b"file tree" in self.info else None
        self.film_id = self.v1_hash or self.v2_hash

    def write_file(self, trackers=(), web_seeds=()):
        """Each tracker is a tier of its own."""
        metainfo = dict(self.metainfo)
        if trackers:
            metainfo[b"announce-list"] = [[url] for url in trackers]
        if web_seeds:
            metainfo[b"url-list"] = list(web_seeds)
        with tempfile.NamedTemporaryFile(dir=self.lab.directory, suffix=".torrent", delete=False) as file:
            file.write(libtorrent.bencode(metainfo))
        return file.name

    def make_magnet(self, peers=(), trackers=(), web_seeds=()):
        parts = [f"xt=urn:btih:{self.v1_hash}"] * bool(self.v1_hash)
        parts += [f"xt=urn:btmh:1220{self.v2_hash}"] * bool(self.v2_hash)
        parts += [f"x.pe={address}:{port}" for address, port in peers]
        parts += [f"tr={urllib.parse.quote(url, safe='')}" for url in trackers]
        parts += [f"ws={urllib.parse.quote(url, safe='')}" for url in web_seeds]
        return "magnet:?" + "&".join(parts)

    def read_content(self):
        """Return the concatenated files of a v1 or hybrid torrent."""
        root = self.lab.content_directory / os.fsdecode(self.info[b"name"])
        if b"files" not in self.info:
            return root.read_bytes()
        return b"".join(
            bytes(file[b"length"])
            if b"p" in file.get(b"attr", b"")
            else root.joinpath(*map(os.fsdecode, file[b"path"])).read_bytes()
            for file in self.info[b"files"]
        )


class Host:
    def __init__(self, lab, *settings, arguments=("--loopback-only",), listen_address="127.0.0.1"):
        self.lab, self.port, self.peer_port = lab, lab.allocate_port(), lab.allocate_port()
        self.data_directory, self.log_path = lab.directory / f"host-{self.port}", lab.directory / f"{self.port}.log"
        self.command = [
            PLAYHEAD,
            "serve",
            "--listen",
            f"{listen_address}:{self.port}",
            "--advertise",
            f"127.0.0.1:{self.port}",
            "--data-dir",
            self.data_directory,
            "--secret-file",
            lab.directory / "secret",
            f"--set=swarm.listen_port={self.peer_port}",
            *arguments,
            *(f"--set={setting}" for setting in settings),
        ]
        self.start_process()
        lab.callback(self.stop_process)
        self.token = subprocess.check_output(
            [PLAYHEAD, "token", "--role", "admin", "--secret-file", lab.directory / "secret"], text=True
        ).strip()

    def start_process(self):
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log, start_new_session=True)
        require_setup(wait_until(lambda: self.send_request("GET", "/healthz")[0] == 200, 60), "the host did not start")

    def stop_process(self, signal_number=signal.SIGKILL):
        if self.process.poll() is None:
            (os.killpg if signal_number == signal.SIGKILL else os.kill)(self.process.pid, signal_number)
        self.process.wait()

    def send_request(self, method, path, body=None, headers=None, timeout_s=20):
        """Return the status and the body. The status is 0 after a timeout or a connection error."""
        headers = {
            "Content-Type": "application/json",
            "Authorization": f"Bearer {getattr(self, 'token', '')}",
            **(headers or {}),
        }
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout_s)) as connection:
            try:
                connection.request(method, path, body and json.dumps(body), headers)
                response = connection.getresponse()
                return response.status, response.read()
            except (OSError, http.client.HTTPException):
                return 0, b""

    def get_json(self, path):
        return json.loads(self.send_request("GET", path)[1] or "{}")

    def run_command(self, *arguments, timeout_s=60):
        return subprocess.run(
            [PLAYHEAD, *map(str, arguments), "--server", f"http://127.0.0.1:{self.port}"],
            env=os.environ | {"PLAYHEAD_TOKEN": self.token},
            capture_output=True,
            text=True,
            errors="replace",
            timeout=timeout_s,
        )

    def add_torrent(self, torrent, *arguments):
        result = self.run_command("add", torrent, "--json", *arguments)
        require_setup(result.returncode == 0, f"playhead add failed: {result.stderr}")
        return json.loads(result.stdout)["film_id"]

    def get_film(self, film_id):
        return self.get_json(f"/v1/films/{film_id}")

    def list_films(self):
        return self.get_json("/v1/films?limit=1000")["films"]

    def get_swarm(self, film_id):
        return self.get_json(f"/v1/films/{film_id}/activity").get("swarm") or {}

    def wait_for_index(self, film_id, timeout_s=30):
        """Return the film's state once it is not "indexing", or after timeout_s."""
        wait_until(lambda: self.get_film(film_id).get("state") != "indexing", timeout_s)
        return self.get_film(film_id).get("state")

    def open_original_link(self, film_id):
        return json.loads(self.send_request("POST", "/v1/viewings", {"film_id": film_id, "original": True})[1] or "{}")

    def fetch_url(self, url, timeout_s=30, headers=None):
        """Retry until the body arrives. Return None after timeout_s."""
        path, deadline = "/" + url.split("/", 3)[3], time.monotonic() + timeout_s
        while (remaining_s := deadline - time.monotonic()) > 0:
            self.last_response = status, body = self.send_request("GET", path, headers=headers, timeout_s=remaining_s)
            if status in (200, 206):
                return body
            time.sleep(0.2)
        return None

    def fetch_original(self, film_id, timeout_s=30):
        url = wait_until(lambda: self.open_original_link(film_id).get("file_url"), timeout_s)
        return url and self.fetch_url(url, timeout_s)

    def fetch_segment(self, film_id, position_s, timeout_s=30, track=None):
        """Open a viewing at position_s. Return the rendition, the segment index, and the segment or the last error.

        `track` is the rendition to fetch; by default the viewing's video.
        """
        deadline, error = time.monotonic() + timeout_s, "timeout"
        while time.monotonic() < deadline:
            status, body = self.send_request("POST", "/v1/viewings", {"film_id": film_id, "position_s": position_s})
            if status // 100 == 2:
                break
            error = json.loads(body or "{}").get("error", error)
            time.sleep(0.5)
        else:
            return None, None, error
        base_path = "/" + json.loads(body)["base_urls"][0].split("/", 3)[3]
        rendition = re.findall(r"(\d+p)/index", self.send_request("GET", f"{base_path}/master.m3u8")[1].decode())[0]
        playlist, index, end_s = self.send_request("GET", f"{base_path}/{rendition}/index.m3u8")[1].decode(), 0, 0
        for index, duration_s in enumerate(re.findall(r"#EXTINF:([0-9.]+)", playlist)):
            if (end_s := end_s + float(duration_s)) > position_s:
                break
        sequence, result = 0, None
        while result is None and time.monotonic() < deadline:
            self.send_request(
                "PUT",
                f"{base_path}/playhead",
                {
                    "generation": 1,
                    "sequence": (sequence := sequence + 1),
                    "position_s": position_s,
                    "state": "waiting",
                    "rate": 1,
                    "rendition": rendition,
                },
            )
            status, body = self.send_request("GET", f"{base_path}/{track or rendition}/{index}.m4s?generation=1")
            if status == 200:
                result = body
            else:
                error = json.loads(body or "{}").get("error", error)
                time.sleep(0.3)
        self.last_swarm = self.get_swarm(film_id)
        self.send_request("DELETE", base_path)
        return track or rendition, index, error if result is None else result

    def list_events(self, name):
        lines = self.log_path.read_text(errors="replace").splitlines()
        return [json.loads(line) for line in lines if f'"event":"{name}"' in line]


class HttpServer:
    """handle_request(handler) answers each GET. `requests` holds the time, the path and the Range header of each."""

    def __init__(self, lab, handle_request, address="127.0.0.3"):
        self.requests = requests = []

        class RequestHandler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def do_GET(self):
                requests.append((time.monotonic(), self.path, self.headers["Range"]))
                handle_request(self)

            def send_body(self, status, body=b"", headers=None):
                self.send_response_only(status)
                for name, value in {"Content-Length": len(body), **(headers or {})}.items():
                    self.send_header(name, str(value))
                self.end_headers()
                self.wfile.write(body)

            def send_file_range(self, url_path, bytes_per_s=0):
                path = lab.content_directory / os.fsdecode(urllib.parse.unquote_to_bytes(url_path.lstrip("/")))
                if not path.is_file():
                    return self.send_body(404)
                first, last = map(int, re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers["Range"]).groups())
                with path.open("rb") as file:
                    body = os.pread(file.fileno(), last + 1 - first, first)
                time.sleep(len(body) / bytes_per_s if bytes_per_s else 0)
                self.send_body(206, body, {"Content-Range": f"bytes {first}-{last}/{path.stat().st_size}"})

        port = lab.allocate_port()
        server = http.server.ThreadingHTTPServer((address, port), RequestHandler, False)
        server.handle_error = lambda *_: None
        server.socket.bind(server.server_address)
        server.socket.listen(128)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.url = f"http://{address}:{port}/"


def start_web_seed(lab, bytes_per_s=0):
    """bytes_per_s limits each request."""
    return HttpServer(lab, lambda handler: handler.send_file_range(handler.path, bytes_per_s))


def start_tracker(lab, peers, reply=None):
    """`peers` is a list of endpoints, which the caller may change later."""

    def send_announce_reply(handler):
        compact = b"".join(socket.inet_aton(address) + struct.pack("!H", port) for address, port in peers)
        handler.send_body(200, libtorrent.bencode({"interval": 1800, "peers": compact, **(reply or {})}))

    tracker = HttpServer(lab, send_announce_reply)
    tracker.url += "announce"
    return tracker


class MockPeer:
    """A plain-text TCP peer of a v1 torrent, which offers `pieces` (by default all) and serves them from `content`."""

    def __init__(self, lab, torrent, content, address="127.0.0.4", bytes_per_s=0, pieces=None):
        self.torrent, self.content, self.bytes_per_s = torrent, content, bytes_per_s
        self.piece_count = len(torrent.info[b"pieces"]) // 20
        self.pieces = range(self.piece_count) if pieces is None else pieces
        self.endpoint = (address, lab.allocate_port())
        self.peer_id = b"-XX0001-%012d" % self.endpoint[1]
        self.uploaded_size, self.connection_count, self.connections, self.is_online = 0, 0, set(), True
        self.listener = socket.create_server(self.endpoint)
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            threading.Thread(target=self.serve_connection, args=(self.listener.accept()[0], False), daemon=True).start()

    def dial_host(self, host):
        connection = socket.create_connection(("127.0.0.1", host.peer_port), source_address=(self.endpoint[0], 0))
        threading.Thread(target=self.serve_connection, args=(connection, True), daemon=True).start()

    def read_block(self, offset, size):
        return self.content[offset : offset + size]

    def serve_connection(self, connection, is_outgoing):
        def send_message(message):
            connection.sendall(struct.pack("!I", len(message)) + message)

        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        handshake = b"\x13BitTorrent protocol" + bytes(8) + bytes.fromhex(self.torrent.v1_hash) + self.peer_id
        with connection, connection.makefile("rb") as reader, contextlib.suppress(OSError, struct.error):
            connection.sendall(handshake if is_outgoing else b"")
            if not self.is_online or reader.read(68)[:20] != handshake[:20]:
                return
            connection.sendall(b"" if is_outgoing else handshake)
            self.connection_count += 1
            self.connections.add(connection)
            bitfield = bytearray(-(-self.piece_count // 8))
            for piece in self.pieces:
                bitfield[piece // 8] |= 0x80 >> piece % 8
            send_message(b"\x05" + bitfield)
            send_message(b"\x01")
            while True:
                message = reader.read(struct.unpack("!I", reader.read(4))[0])
                if message[:1] == b"\x06":
                    piece, begin, size = struct.unpack("!III", message[1:])
                    time.sleep(size / self.bytes_per_s if self.bytes_per_s else 0)
                    block = self.read_block(piece * self.torrent.info[b"piece length"] + begin, size)
                    send_message(b"\x07" + message[1:9] + block)
                    self.uploaded_size += size
        self.connections.discard(connection)
