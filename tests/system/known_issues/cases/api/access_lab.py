"""Process, torrent and HTTP helpers."""

import atexit
import base64
import hashlib
import hmac
import http.client
import http.server
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from urllib.parse import unquote_to_bytes, urlsplit

BIN = os.path.abspath(os.environ["PLAYHEAD_BIN_DIR"])
IS_CONTROL = "--control" in sys.argv
WORK_DIRECTORY = tempfile.mkdtemp(prefix=os.path.basename(sys.argv[0])[:-3][:20] + "-")
processes, used_ports, cleanup_callbacks = [], set(), []


def clean_up():
    for process in processes:
        if process.poll() is None:
            process.kill()
            process.wait()
    for callback in cleanup_callbacks:
        callback()
    if not os.environ.get("KEEP_LOGS"):
        shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)


def exit_on_setup_failure(*exception):
    traceback.print_exception(*exception)
    print("set-up failed", flush=True)
    clean_up()
    os._exit(2)


atexit.register(clean_up)
sys.excepthook = exit_on_setup_failure
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def report_result(is_ok, expected, got):
    print(f"expected: {expected}; got: {got}", flush=True)
    sys.exit(0 if is_ok else 1)


def start_process(arguments, log_name, **options):
    log = open(f"{WORK_DIRECTORY}/{log_name}.log", "ab")
    process = subprocess.Popen(
        [str(a) for a in arguments], **{"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, **options}
    )
    processes.append(process)
    return process


def find_free_port():
    while True:
        port = random.SystemRandom().randrange(14000, 15000)
        with socket.socket() as probe:
            try:
                probe.bind(("0.0.0.0", port))
            except OSError:
                continue
        if port not in used_ports:
            used_ports.add(port)
            return port


def wait_until(predicate, timeout_s=30):
    deadline = time.time() + timeout_s
    while time.time() < deadline:
        if result := predicate():
            return result
        time.sleep(0.05)
    raise TimeoutError(f"the condition was false for timeout_s={timeout_s}")


def run_in_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


class Reply:
    def __init__(self, status, headers, body, duration_s):
        self.status, self.headers, self.body, self.duration_s = status, headers, body, duration_s

    def parse_json(self):
        return json.loads(self.body)

    @property
    def code(self):
        try:
            body = self.parse_json()
            return f"{self.status} {body['error']}" + (f"/{body['reason']}" if "reason" in body else "")
        except Exception:
            return str(self.status)

    def __repr__(self):
        return f"<{self.status} {self.duration_s:.2f}s {self.body[:300]!r}>"


def send_request(method, url, body=None, token=None, headers=None, timeout_s=20, source_address=None):
    """Returns a Reply; status 0 means a connection error or a timeout."""
    parts, headers, start = urlsplit(url), dict(headers or {}), time.time()
    if token:
        headers["Authorization"] = "Bearer " + token
    if isinstance(body, dict):
        body = json.dumps(body)
    connection = http.client.HTTPConnection(
        parts.hostname, parts.port, timeout=timeout_s, source_address=source_address and (source_address, 0)
    )
    try:
        connection.request(method, parts.path + ("?" + parts.query if parts.query else ""), body, headers)
        response = connection.getresponse()
        data = response.read()
        return Reply(response.status, {k.lower(): v for k, v in response.getheaders()}, data, time.time() - start)
    except (OSError, http.client.HTTPException) as error:
        return Reply(0, {}, repr(error).encode(), time.time() - start)
    finally:
        connection.close()


class Host:
    def __init__(self, *arguments, name="host", data_directory=None):
        self.name, self.arguments, self.port = name, list(arguments), find_free_port()
        self.url = f"http://127.0.0.1:{self.port}"
        self.data_directory = data_directory or f"{WORK_DIRECTORY}/{name}"
        self.secret_file = f"{WORK_DIRECTORY}/secret"
        self.start()
        self.admin_token = self.create_token("admin")

    def build_command(self):
        return [
            f"{BIN}/playhead",
            "serve",
            "--loopback-only",
            "--listen",
            f"127.0.0.1:{self.port}",
            "--data-dir",
            self.data_directory,
            "--secret-file",
            self.secret_file,
            *self.arguments,
        ]

    def start(self):
        self.process = start_process(self.build_command(), self.name)
        wait_until(
            lambda: self.process.poll() is not None or send_request("GET", self.url + "/healthz").status == 200, 60
        )
        assert self.process.poll() is None, self.read_log()[-500:]

    def kill(self):
        self.process.kill()
        self.process.wait()

    def create_token(self, role, *arguments):
        command = [f"{BIN}/playhead", "token", "--role", role, "--secret-file", self.secret_file, *arguments]
        return subprocess.check_output(command, text=True).strip()

    def call_admin(self, method, path, body=None, **options):
        return send_request(method, self.url + path, body, self.admin_token, **options)

    def run_command(self, *arguments, timeout_s=120):
        return subprocess.run(
            [f"{BIN}/playhead", *arguments, "--server", self.url],
            capture_output=True,
            text=True,
            timeout=timeout_s,
            env={**os.environ, "PLAYHEAD_TOKEN": self.admin_token},
        )

    def add_film(self, torrent_path, wait_until_kept=True):
        result = self.run_command("add", torrent_path, "--wait")
        assert result.returncode == 0, result.stderr
        film_id = result.stdout.split()[0]
        if wait_until_kept:

            def get_source():
                return self.call_admin("GET", "/v1/films/" + film_id).parse_json().get("source") or {}

            wait_until(lambda: get_source().get("state") == "kept", 120)
        return film_id

    def open_viewing(self, token, film_id, **fields):
        reply = send_request("POST", self.url + "/v1/viewings", {"film_id": film_id, **fields}, token)
        assert reply.status == 200, reply
        return reply.parse_json()

    def read_log(self):
        return open(f"{WORK_DIRECTORY}/{self.name}.log", errors="replace").read()

    def read_events(self, event=None):
        records = [json.loads(line) for line in self.read_log().split("\n")[:-1] if line.startswith("{")]
        return [record for record in records if event in (None, record["event"])]


class Etcd:
    def __init__(self, *arguments):
        self.arguments, self.port = arguments, find_free_port()
        self.url, self.peer_url = f"http://127.0.0.1:{self.port}", f"http://127.0.0.1:{find_free_port()}"
        self.start()

    def start(self):
        self.process = start_process(
            [
                "etcd",
                "--data-dir",
                WORK_DIRECTORY + "/etcd",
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
                *self.arguments,
            ],
            "etcd",
        )
        wait_until(lambda: send_request("GET", self.url + "/health").status == 200)


def wait_for_fleet(hosts):
    for host in hosts:
        wait_until(lambda: host.call_admin("GET", "/v1/hosts").parse_json().get("total_count") == len(hosts))


def start_fleet(etcd_url, host_count, *arguments):
    hosts = [Host(*arguments, "--etcd", etcd_url, name=f"host{index}") for index in range(host_count)]
    wait_for_fleet(hosts)
    return hosts


class TcpProxy:
    """Forwards a loopback port to target_port until cut() is called."""

    def __init__(self, target_port):
        self.target_port, self.port, self.sockets, self.is_cut = target_port, find_free_port(), [], False
        self.url = f"http://127.0.0.1:{self.port}"
        self.listener = socket.create_server(("127.0.0.1", self.port))
        run_in_thread(self.accept_connections)

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                if self.is_cut:
                    raise OSError
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            self.sockets += [client, server]
            run_in_thread(self.copy_bytes, client, server)
            run_in_thread(self.copy_bytes, server, client)

    def copy_bytes(self, source, target):
        try:
            while data := source.recv(65536):
                target.sendall(data)
        except OSError:
            pass
        self.shut_down([source, target])

    def shut_down(self, sockets):
        for connection in sockets:
            try:
                connection.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def cut(self):
        self.is_cut = True
        self.shut_down(self.sockets)


def encode_bencode(value):
    if isinstance(value, int):
        return b"i%de" % value
    if isinstance(value, str):
        value = value.encode()
    if isinstance(value, bytes):
        return b"%d:%s" % (len(value), value)
    if isinstance(value, list):
        return b"l" + b"".join(map(encode_bencode, value)) + b"e"
    return b"d" + b"".join(encode_bencode(key) + encode_bencode(value[key]) for key in sorted(value)) + b"e"


class WebSeed:
    """Serves files, a dictionary from relative path to bytes, as a BEP 19 web seed, and writes their torrent."""

    def __init__(self, files, name="Film", piece_size=1 << 18, bytes_per_second=None, **info_fields):
        self.is_serving = threading.Event()
        self.is_serving.set()
        seed, send_lock = self, threading.Lock()

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self):
                seed.is_serving.wait()
                content = files.get(unquote_to_bytes(self.path).decode().split("/", 2)[2])
                if content is None:
                    return self.send_error(404)
                first, last = map(int, re.match(r"bytes=(\d+)-(\d+)", self.headers["Range"]).groups())
                self.send_response(206)
                self.send_header("Content-Range", f"bytes {first}-{last}/{len(content)}")
                self.send_header("Content-Length", str(last + 1 - first))
                self.end_headers()
                for offset in range(first, last + 1, 65536):
                    part = content[offset : min(offset + 65536, last + 1)]
                    if bytes_per_second:
                        with send_lock:
                            time.sleep(len(part) / bytes_per_second)
                    seed.is_serving.wait()
                    self.wfile.write(part)

            def log_message(self, *_):
                pass

        port = find_free_port()
        self.server = http.server.ThreadingHTTPServer(("127.1.0.14", port), Handler)
        self.server.handle_error = lambda *_: None
        run_in_thread(self.server.serve_forever)
        data = b"".join(files.values())
        pieces = b"".join(
            hashlib.sha1(data[offset : offset + piece_size]).digest() for offset in range(0, len(data), piece_size)
        )
        info = {
            "name": name,
            "piece length": piece_size,
            "pieces": pieces,
            **info_fields,
            "files": [{"length": len(content), "path": path.split("/")} for path, content in files.items()],
        }
        self.torrent_path = f"{WORK_DIRECTORY}/{port}.torrent"
        with open(self.torrent_path, "wb") as output:
            output.write(encode_bencode({"info": info, "url-list": [f"http://127.1.0.14:{port}/"]}))


def make_film(duration_s=60, bit_rate=None, keyframe_interval_s=2, size="640x360", name="film.mkv", hue=0):
    """Returns the path of an H.264 and AAC film of 24 fps. bit_rate is a constant video rate, such as "10M"."""
    path, frame_count = f"{WORK_DIRECTORY}/{name}", str(24 * keyframe_interval_s)
    rate = (
        [
            "-b:v",
            bit_rate,
            "-minrate",
            bit_rate,
            "-maxrate",
            bit_rate,
            "-bufsize",
            bit_rate,
            "-x264-params",
            "nal-hrd=cbr",
        ]
        if bit_rate
        else ["-crf", "32"]
    )
    subprocess.run(
        [
            "ffmpeg",
            "-v",
            "error",
            "-y",
            "-f",
            "lavfi",
            "-i",
            f"testsrc2=s={size}:r=24,hue=h={hue}",
            "-f",
            "lavfi",
            "-i",
            "sine=440:r=48000",
            "-t",
            str(duration_s),
            "-c:v",
            "libx264",
            "-preset",
            "ultrafast",
            "-threads",
            "2",
            "-g",
            frame_count,
            "-keyint_min",
            frame_count,
            *rate,
            "-pix_fmt",
            "yuv420p",
            "-c:a",
            "aac",
            "-ac",
            "2",
            path,
        ],
        check=True,
        stdin=subprocess.DEVNULL,
    )
    return path


def serve_film(path, **options):
    return WebSeed({"Film.mkv": open(path, "rb").read()}, **options)


def encode_base64url(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def sign_content(key, content):
    return content + "." + encode_base64url(hmac.digest(key.encode(), content.encode("latin-1"), "sha256"))


def sign_token(key, claims, header={"alg": "HS256", "typ": "JWT"}):
    return sign_content(key, ".".join(encode_base64url(json.dumps(part).encode()) for part in (header, claims)))


class SupervisedHost(Host):
    """Keeps the listening socket across restarts with the protocol of systemd's file descriptor store."""

    stored_socket = None

    def start(self):
        address = f"playhead-{self.port}"
        command, options = ["env", "NOTIFY_SOCKET=@" + address, *self.build_command()], {}
        if self.stored_socket is None:
            self.notifications = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
            self.notifications.bind("\0" + address)
            self.notifications.settimeout(60)
        else:
            command = ["sh", "-c", 'LISTEN_PID=$$ LISTEN_FDS=1 exec "$@" 3<&0 </dev/null', "sh", *command]
            options = {"stdin": self.stored_socket}
        self.process, descriptors = start_process(command, self.name, **options), []
        while not descriptors:
            descriptors = socket.recv_fds(self.notifications, 4096, 1)[1]
        self.stored_socket = descriptors[0]
        wait_until(lambda: send_request("GET", self.url + "/healthz").status == 200, 60)

    def restart(self):
        """Does what `systemctl restart` does, and returns the time that the old process took to exit."""
        start = time.time()
        self.process.terminate()
        self.process.wait(60)
        duration_s = time.time() - start
        self.start()
        return duration_s


class Mpv:
    """Plays url in real time with default settings and null outputs, and records each value of time-pos."""

    def __init__(self, url, *options, name="mpv"):
        path, self.positions_s, self.replies, self.name = f"{WORK_DIRECTORY}/{name}.socket", [], {}, name
        self.process = start_process(
            [
                "mpv",
                "--no-config",
                "--no-ytdl",
                "--vo=null",
                "--ao=null",
                "--quiet",
                "--input-ipc-server=" + path,
                *options,
                url,
            ],
            name,
        )
        self.connection = socket.socket(socket.AF_UNIX)
        wait_until(lambda: self.connection.connect_ex(path) == 0)
        run_in_thread(self.read_messages)
        self.run_command("observe_property", 1, "time-pos")

    def read_messages(self):
        for message in map(json.loads, self.connection.makefile(errors="replace")):
            if message.get("name") == "time-pos" and message.get("data") is not None:
                self.positions_s.append(message["data"])
            elif "request_id" in message:
                self.replies[message["request_id"]] = message

    def run_command(self, *command):
        request_id = len(self.replies) + 1
        self.connection.sendall(json.dumps({"command": command, "request_id": request_id}).encode() + b"\n")
        return wait_until(lambda: self.replies.get(request_id)).get("data")

    def list_gaps(self, minimum_s=0.5):
        pairs = zip(self.positions_s, self.positions_s[1:])
        return [(round(earlier, 2), round(later, 2)) for earlier, later in pairs if later - earlier > minimum_s]


class Vlc:
    """Plays url in real time with dummy outputs, under the control of VLC's rc interface."""

    def __init__(self, url, *options, name="vlc"):
        # VLC does not run as root.
        launcher = (
            "setpriv --reuid nobody --regid nogroup --clear-groups --reset-env".split() if os.getuid() == 0 else []
        )
        port, self.name = find_free_port(), name
        self.process = start_process(
            [
                *launcher,
                "vlc",
                "-I",
                "oldrc",
                "--rc-fake-tty",
                "--rc-host",
                f"127.0.0.1:{port}",
                *"--aout dummy --vout dummy --no-dbus --ignore-config --play-and-exit".split(),
                *options,
                url,
            ],
            name,
        )
        self.connection = socket.socket()
        wait_until(lambda: self.connection.connect_ex(("127.0.0.1", port)) == 0)
        self.connection.settimeout(3)

    def run_command(self, command):
        try:
            self.connection.sendall(command.encode() + b"\n")
            time.sleep(0.3)
            return self.connection.recv(65536).decode()
        except OSError:
            return ""

    def get_position_s(self):
        numbers = re.findall(r"^(\d+)\r?$", self.run_command("get_time"), re.MULTILINE)
        return int(numbers[-1]) if numbers else None

    def read_log(self):
        return re.sub(r"http://\S+", "URL", open(f"{WORK_DIRECTORY}/{self.name}.log", errors="replace").read())
