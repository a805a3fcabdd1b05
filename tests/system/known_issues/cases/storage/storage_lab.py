"""Hosts, etcd, a seeder and API clients for the storage scripts."""

import atexit
import fcntl
import glob
import http.client
import http.server
import json
import os
import random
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
from urllib.parse import urlsplit

import libtorrent

BIN_DIRECTORY = os.path.abspath(os.environ["PLAYHEAD_BIN_DIR"])
WORK_DIRECTORY = tempfile.mkdtemp(prefix=os.path.basename(sys.argv[0])[:-3] + "-")
IS_CONTROL = "--control" in sys.argv
MODES = [argument for argument in sys.argv[1:] if not argument.startswith("--")]
START_TIME = time.time()
PORT_BLOCK_SIZE = 50
processes, mount_points = [], []


def log_message(*values):
    print(f"[{time.time() - START_TIME:6.1f}]", *values, flush=True)


def clean_up():
    for process in processes:
        if process.poll() is None:
            process.kill()
            process.wait()
    for mount_point in reversed(mount_points):
        subprocess.run(["umount", "--lazy", mount_point], stderr=subprocess.DEVNULL)
    if os.environ.get("KEEP_LOGS"):
        for name in os.listdir(WORK_DIRECTORY):
            path = f"{WORK_DIRECTORY}/{name}"
            if os.path.isdir(path):
                shutil.rmtree(path, ignore_errors=True)
            elif not name.endswith(".log"):
                os.unlink(path)
    else:
        shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)


def exit_with_code(code):
    sys.stdout.flush()
    clean_up()
    os._exit(code)


def handle_exception(*exception):
    traceback.print_exception(*exception)
    print("set-up failed")
    exit_with_code(2)


def report_result(expected, got):
    print(f"expected: {expected}; got: {got}")
    exit_with_code(0 if expected == got else 1)


sys.excepthook = handle_exception
atexit.register(clean_up)
signal.signal(signal.SIGTERM, lambda *_: exit_with_code(2))


def reserve_port_block():
    """The listening socket on the first port of a block reserves the block for this process."""
    for first_port in random.SystemRandom().sample(range(12000, 13000, PORT_BLOCK_SIZE), 1000 // PORT_BLOCK_SIZE):
        lock = socket.socket()
        try:
            lock.bind(("127.0.0.1", first_port))
            lock.listen()
            return lock, iter(
                random.SystemRandom().sample(range(first_port + 1, first_port + PORT_BLOCK_SIZE), PORT_BLOCK_SIZE - 1)
            )
        except OSError:
            lock.close()
    raise RuntimeError("no port block is free")


port_lock, free_ports = reserve_port_block()


def allocate_port():
    return next(free_ports)


def start_process(arguments, log_name):
    log = open(f"{WORK_DIRECTORY}/{log_name}.log", "ab")
    processes.append(subprocess.Popen([str(argument) for argument in arguments], stdout=log, stderr=log))
    return processes[-1]


def poll_until(predicate, timeout_s, interval_s=0.2):
    """Returns the last result of predicate."""
    deadline = time.time() + timeout_s
    while not (result := predicate()) and time.time() < deadline:
        time.sleep(interval_s)
    return result


def wait_until(predicate, timeout_s=60):
    if result := poll_until(predicate, timeout_s, 0.1):
        return result
    raise TimeoutError(f"the predicate was false for timeout_s={timeout_s}")


class Reply:
    def __init__(self, status, body):
        self.status, self.body = status, body

    def parse_json(self):
        return json.loads(self.body)

    def get_code(self):
        if self.status in (200, 206):
            return "ok"
        try:
            return self.parse_json()["error"]
        except (ValueError, KeyError):
            return f"status_{self.status}"


def send_request(method, url, body=None, token=None, headers=None, timeout_s=20):
    """Status 0 means a connection error or a timeout."""
    parts, headers = urlsplit(url), dict(headers or {})
    if token:
        headers["Authorization"] = "Bearer " + token
    connection = http.client.HTTPConnection(parts.hostname, parts.port, timeout=timeout_s)
    try:
        connection.request(
            method,
            parts.path + ("?" + parts.query if parts.query else ""),
            json.dumps(body) if isinstance(body, dict) else body,
            headers,
        )
        response = connection.getresponse()
        return Reply(response.status, response.read())
    except (OSError, http.client.HTTPException) as error:
        return Reply(0, repr(error).encode())
    finally:
        connection.close()


class Etcd:
    def __init__(self):
        self.url, self.peer_url = (f"http://127.0.0.1:{allocate_port()}" for _ in range(2))
        self.data_directory = WORK_DIRECTORY + "/etcd"
        self.start()

    def start(self):
        self.process = start_process(
            [
                "etcd",
                "--data-dir",
                self.data_directory,
                "--listen-client-urls",
                self.url,
                "--advertise-client-urls",
                self.url,
                "--listen-peer-urls",
                self.peer_url,
                "--initial-advertise-peer-urls",
                self.peer_url,
                "--initial-cluster",
                "default=" + self.peer_url,
            ],
            "etcd",
        )
        wait_until(lambda: send_request("GET", self.url + "/health").status == 200)

    def kill(self):
        self.process.kill()
        self.process.wait()


class Host:
    def __init__(self, name="host", etcd=None, settings=None, arguments=(), prefix=()):
        self.name, self.etcd, self.settings, self.arguments, self.prefix = (
            name,
            etcd,
            dict(settings or {}),
            list(arguments),
            list(prefix),
        )
        self.port, self.swarm_port = allocate_port(), allocate_port()
        self.data_directory, self.secret_file = f"{WORK_DIRECTORY}/{name}", f"{WORK_DIRECTORY}/secret"
        self.start()
        self.admin_token = subprocess.check_output(
            [f"{BIN_DIRECTORY}/playhead", "token", "--role", "admin", "--secret-file", self.secret_file], text=True
        ).strip()

    @property
    def url(self):
        return f"http://127.0.0.1:{self.port}"

    def start(self, should_wait=True):
        settings = [
            part
            for key, value in {"swarm.listen_port": self.swarm_port, **self.settings}.items()
            for part in ("--set", f"{key}={value}")
        ]
        self.process = start_process(
            [
                *self.prefix,
                f"{BIN_DIRECTORY}/playhead",
                "serve",
                "--loopback-only",
                "--listen",
                f"127.0.0.1:{self.port}",
                "--data-dir",
                self.data_directory,
                "--secret-file",
                self.secret_file,
                *(["--etcd", self.etcd.url] if self.etcd else []),
                *settings,
                *self.arguments,
            ],
            self.name,
        )
        if should_wait:
            self.wait_until_ready()

    def wait_until_ready(self):
        wait_until(lambda: send_request("GET", self.url + "/v1/films").status == 401)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def stop(self):
        self.process.terminate()
        self.process.wait(60)

    def restart(self):
        self.stop()
        self.start()

    def call_admin(self, method, path, body=None):
        return send_request(method, self.url + path, body, self.admin_token)

    def run_command(self, *arguments, timeout_s=120):
        return subprocess.run(
            [f"{BIN_DIRECTORY}/playhead", *arguments, "--server", self.url],
            capture_output=True,
            text=True,
            timeout=timeout_s,
            env={**os.environ, "PLAYHEAD_TOKEN": self.admin_token},
        )

    def run_checked_command(self, *arguments):
        result = self.run_command(*arguments)
        assert result.returncode == 0, (arguments, result.stderr)
        return result.stdout

    def add_film(self, torrent, *arguments):
        return self.run_checked_command("add", torrent, "--wait", *arguments).split()[0]

    def get_film(self, film):
        reply = self.call_admin("GET", f"/v1/films/{film}")
        return reply.parse_json() if reply.status == 200 else {}

    def get_source(self, film):
        return self.get_film(film).get("source") or {}

    def wait_until_kept(self, film, copy_count=1, timeout_s=90):
        wait_until(
            lambda: (source := self.get_source(film)).get("state") == "kept" and source["copy_count"] == copy_count,
            timeout_s,
        )

    def list_problems(self):
        return self.call_admin("GET", "/v1/health").parse_json()["problems"]

    def list_chunks(self, film="*"):
        return sorted(glob.glob(f"{self.data_directory}/source-replicas/{film}/source/*/*.seg"))

    def list_segments(self, film="*", rendition="*"):
        return sorted(glob.glob(f"{self.data_directory}/segments/{film}/*/{rendition}/*.seg"))

    def read_metrics(self):
        lines = self.call_admin("GET", "/metrics").body.decode().splitlines()
        return {line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1]) for line in lines if line.startswith("playhead")}

    def read_events(self, event=None):
        records = [
            json.loads(line)
            for line in open(f"{WORK_DIRECTORY}/{self.name}.log")
            if line.startswith("{") and line.endswith("\n")
        ]
        return [record for record in records if event in (None, record["event"])]

    def verify_store(self):
        return subprocess.run(
            [*self.prefix, f"{BIN_DIRECTORY}/playhead", "verify", "--data-dir", self.data_directory],
            capture_output=True,
            text=True,
        )


def start_fleet(host_count, settings=None, arguments=()):
    etcd = Etcd()
    hosts = [Host(f"host{index}", etcd, settings, arguments) for index in range(host_count)]
    wait_for_host_count(hosts, host_count)
    return etcd, hosts


def wait_for_host_count(hosts, host_count):
    wait_until(lambda: all(host.read_metrics().get("playhead_cluster_hosts") == host_count for host in hosts))


class Swarm:
    """An HTTP tracker and one libtorrent seeder, on loopback."""

    def __init__(self):
        self.seeder_port, tracker_port = allocate_port(), allocate_port()
        self.tracker_url, self.torrent_infos, self.session = f"http://127.0.0.1:{tracker_port}/announce", [], None
        response = libtorrent.bencode(
            {"interval": 10, "peers": socket.inet_aton("127.0.0.1") + struct.pack(">H", self.seeder_port)}
        )

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                self.send_response(200)
                self.send_header("Content-Length", str(len(response)))
                self.end_headers()
                self.wfile.write(response)

            def log_message(self, *_):
                pass

        threading.Thread(
            target=http.server.ThreadingHTTPServer(("127.0.0.1", tracker_port), Handler).serve_forever, daemon=True
        ).start()
        self.start()

    def start(self):
        self.session = libtorrent.session(
            {f"enable_{feature}": False for feature in ("dht", "lsd", "upnp", "natpmp")}
            | {
                "listen_interfaces": f"127.0.0.1:{self.seeder_port}",
                "dht_bootstrap_nodes": "",
                "allow_multiple_connections_per_ip": True,
                "unchoke_slots_limit": -1,
                "max_retry_port_bind": 0,
            }
        )
        for info in self.torrent_infos:
            self.add_to_session(info)

    def add_to_session(self, info):
        self.session.add_torrent(
            {"ti": info, "save_path": WORK_DIRECTORY + "/media", "flags": libtorrent.torrent_flags.seed_mode}
        )

    def stop(self):
        self.session.pause()
        self.session = None

    def seed_path(self, path, is_private=False, piece_size=262144):
        """Returns a Torrent of the file or directory path, which must be directly below the media directory."""
        files = libtorrent.file_storage()
        paths = (
            sorted(name for name in glob.glob(path + "/**", recursive=True) if os.path.isfile(name))
            if os.path.isdir(path)
            else [path]
        )
        for name in paths:
            files.add_file(os.path.relpath(name, os.path.dirname(path)), os.path.getsize(name))
        creator = libtorrent.create_torrent(files, piece_size, libtorrent.create_torrent.v1_only)
        creator.set_priv(is_private)
        libtorrent.set_piece_hashes(creator, os.path.dirname(path))
        self.torrent_infos.append(libtorrent.torrent_info(creator.generate()))
        self.add_to_session(self.torrent_infos[-1])
        creator.add_tracker(self.tracker_url)
        with open(path + ".torrent", "wb") as output:
            output.write(libtorrent.bencode(creator.generate()))
        return Torrent(path + ".torrent", str(self.torrent_infos[-1].info_hash()), self.tracker_url)


class Torrent:
    def __init__(self, path, info_hash, tracker_url):
        self.path, self.info_hash, self.magnet = path, info_hash, f"magnet:?xt=urn:btih:{info_hash}&tr={tracker_url}"


def get_media_path(name):
    path = f"{WORK_DIRECTORY}/media/{name}"
    os.makedirs(os.path.dirname(path), exist_ok=True)
    return path


def make_video(name, duration_s=30, bit_rate=1_000_000, hue=0):
    """Writes an H.264 and AAC file of about duration_s * bit_rate / 8 bytes."""
    path = get_media_path(name)
    subprocess.run(
        [
            "ffmpeg",
            "-v",
            "error",
            "-f",
            "lavfi",
            "-i",
            f"testsrc2=s=640x360:r=24:d={duration_s},hue=h={hue}",
            "-f",
            "lavfi",
            "-i",
            f"sine=f={300 + hue}:d={duration_s}",
            "-c:v",
            "libx264",
            "-threads",
            "2",
            "-preset",
            "ultrafast",
            "-g",
            "48",
            "-b:v",
            str(bit_rate),
            "-minrate",
            str(bit_rate),
            "-maxrate",
            str(bit_rate),
            "-bufsize",
            str(bit_rate),
            "-x264-params",
            "nal-hrd=cbr",
            "-c:a",
            "aac",
            path,
        ],
        check=True,
    )
    return path


def compute_reference(path, rendition, index):
    return subprocess.run(
        [f"{BIN_DIRECTORY}/playhead", "reference", path, "--rendition", rendition, "--index", str(index)],
        capture_output=True,
        check=True,
    ).stdout


def fetch_from_viewing(host, film, suffix, position_s=0, rendition="360p", timeout_s=20):
    """Opens a viewing and requests suffix below its base URL until timeout_s. Returns the last Reply."""
    deadline, base_url = time.time() + timeout_s, None
    while True:
        if not base_url:
            reply = host.call_admin(
                "POST", "/v1/viewings", {"film_id": film, "position_s": position_s, "rendition": rendition}
            )
            base_url = reply.parse_json()["base_urls"][0] if reply.status == 200 else None
        if base_url:
            reply = send_request("GET", f"{base_url}/{suffix}")
        if reply.status not in (0, 503) or time.time() > deadline:
            break
        time.sleep(0.5)
    if base_url:
        send_request("DELETE", base_url)
    return reply


def fetch_segment(host, film, rendition, index, timeout_s=20):
    is_video = not rendition.startswith(("audio", "sub"))
    extension = "vtt" if rendition.startswith("sub") else "m4s"
    return fetch_from_viewing(
        host,
        film,
        f"{rendition}/{index}.{extension}?generation=1",
        2 * index + 0.5,
        rendition if is_video else "360p",
        timeout_s,
    )


def check_segment(host, film, path, rendition, index, timeout_s=20):
    """Returns "ok", "wrong_bytes" or the error code."""
    reply = fetch_segment(host, film, rendition, index, timeout_s)
    return (
        reply.get_code()
        if reply.status != 200 or reply.body == compute_reference(path, rendition, index)
        else "wrong_bytes"
    )


def flip_bit(path, offset=100):
    with open(path, "r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 1]))


def sum_file_sizes(paths):
    return sum(os.path.getsize(path) for path in paths if os.path.exists(path))


class Ext4Disk:
    """An ext4 image that is mounted as the data directory of the host `name`. Needs root."""

    def __init__(self, name, size_bytes=200_000_000):
        self.image, self.mount_point = f"{WORK_DIRECTORY}/{name}.img", f"{WORK_DIRECTORY}/{name}"
        with open(self.image, "wb") as image:
            image.truncate(size_bytes)
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-m", "0", "-e", "continue", self.image], check=True)
        os.mkdir(self.mount_point)
        mount_points.append(self.mount_point)
        self.mount()

    def mount(self):
        subprocess.run(["mount", "-o", "loop", self.image, self.mount_point], check=True)

    def damage_inodes(self, paths):
        """Flips one bit in the inode of each of paths, while the image is unmounted. The kernel answers EBADMSG."""
        inode_numbers = [os.stat(path).st_ino for path in paths]
        wait_until(lambda: subprocess.run(["umount", self.mount_point], stderr=subprocess.DEVNULL).returncode == 0, 10)
        for inode_number in inode_numbers:
            words = subprocess.check_output(
                ["debugfs", "-R", f"imap <{inode_number}>", self.image], text=True, stderr=subprocess.DEVNULL
            ).split()
            flip_bit(self.image, int(words[-3].rstrip(",")) * 4096 + int(words[-1], 16) + 16)
        self.mount()
        assert not any(map(os.path.exists, paths))

    def shut_down(self):
        """Stops the file system without flushing anything (EXT4_IOC_SHUTDOWN, NOLOGFLUSH). Later reads and writes
        fail with EIO.
        """
        assert os.path.ismount(self.mount_point)
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        assert os.fstat(descriptor).st_dev != os.stat(WORK_DIRECTORY).st_dev
        fcntl.ioctl(descriptor, 0x8004587D, struct.pack("I", 2))
        os.close(descriptor)


def make_long_video(name, duration_s):
    clip, path = make_video("clip.mkv", 20, 50_000), get_media_path(name)
    subprocess.run(
        ["ffmpeg", "-v", "error", "-stream_loop", str(duration_s // 20 - 1), "-i", clip, "-c", "copy", path], check=True
    )
    return path


def add_linked_films(host, swarm, video, indexes):
    """Adds one film for each of indexes, each a hard link to video, and returns their ids."""
    films = []
    for index in indexes:
        os.link(video, path := get_media_path(f"linked{index}.mkv"))
        films.append(host.run_checked_command("add", swarm.seed_path(path).path).split()[0])
    return films
