"""Shared client and process helpers."""

import atexit
import bisect
import http.client
import itertools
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
from urllib.parse import urlsplit

BIN = os.path.abspath(os.environ["PLAYHEAD_BIN_DIR"])
IS_CONTROL = "--control" in sys.argv
WORK_DIRECTORY = tempfile.mkdtemp(prefix=os.path.basename(sys.argv[0])[:-3] + "-")
processes = []


def stop_processes():
    for process in processes:
        if process.poll() is None:
            process.kill()
            process.wait()
    if os.environ.get("KEEP_LOGS"):
        for name in os.listdir(WORK_DIRECTORY):
            shutil.rmtree(f"{WORK_DIRECTORY}/{name}", ignore_errors=True)
    else:
        shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)


def exit_on_setup_failure(*exception):
    sys.__excepthook__(*exception)
    print("expected: a completed set-up; got: an exception", flush=True)
    stop_processes()
    os._exit(2)


atexit.register(stop_processes)
sys.excepthook = exit_on_setup_failure
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def start_process(arguments, log_name):
    log = open(f"{WORK_DIRECTORY}/{log_name}.log", "ab")
    process = subprocess.Popen([str(a) for a in arguments], stdout=log, stderr=log)
    processes.append(process)
    return process


def find_free_port():
    while True:
        port = random.SystemRandom().randrange(19000, 20000)
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
                return port
            except OSError:
                pass


def wait_until(predicate, timeout_s=30):
    deadline = time.time() + timeout_s
    while time.time() < deadline:
        if result := predicate():
            return result
        time.sleep(0.05)
    raise TimeoutError(f"condition was false for timeout_s={timeout_s}")


class Reply:
    def __init__(self, status, headers, body, duration_s):
        self.status, self.headers, self.body, self.duration_s = status, headers, body, duration_s

    def parse_json(self):
        return json.loads(self.body)

    @property
    def code(self):
        if self.status in (200, 206):
            return "ok"
        try:
            return self.parse_json()["error"]
        except Exception:
            return f"status_{self.status}"


def send_request(method, url, body=None, token=None, headers=None, timeout_s=20):
    """Returns a Reply; status 0 means a connection error or timeout."""
    parts, headers, start = urlsplit(url), dict(headers or {}), time.time()
    if token:
        headers["Authorization"] = "Bearer " + token
    if isinstance(body, dict):
        body = json.dumps(body)
    connection = http.client.HTTPConnection(parts.hostname, parts.port, timeout=timeout_s)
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
    def __init__(self, *arguments, name="host", prefix=(), bin_directory=BIN):
        self.bin_directory = bin_directory
        self.name, self.arguments, self.prefix, self.port = name, list(arguments), list(prefix), find_free_port()
        self.url, self.data_directory = f"http://127.0.0.1:{self.port}", f"{WORK_DIRECTORY}/{name}"
        self.secret_file = f"{WORK_DIRECTORY}/secret"
        self.start()
        self.admin_token = self.create_token("admin")

    def start(self):
        start_time = time.time()
        self.process = start_process(
            [
                *self.prefix,
                f"{self.bin_directory}/playhead",
                "serve",
                "--loopback-only",
                "--listen",
                f"127.0.0.1:{self.port}",
                "--data-dir",
                self.data_directory,
                "--secret-file",
                self.secret_file,
                *self.arguments,
            ],
            self.name,
        )
        wait_until(lambda: any(event["time"] > start_time for event in self.read_events("listening")))
        wait_until(lambda: send_request("GET", self.url + "/v1/films").status == 401)

    def create_token(self, role, *arguments):
        return subprocess.check_output(
            [f"{BIN}/playhead", "token", "--role", role, "--secret-file", self.secret_file, *arguments], text=True
        ).strip()

    def call_admin(self, method, path, body=None):
        return send_request(method, self.url + path, body, self.admin_token)

    def run_command(self, *arguments, timeout_s=90):
        return subprocess.run(
            [f"{BIN}/playhead", *arguments, "--server", self.url],
            capture_output=True,
            text=True,
            timeout=timeout_s,
            env={**os.environ, "PLAYHEAD_TOKEN": self.admin_token},
        )

    def add_film(self, torrent_path):
        result = self.run_command("add", torrent_path, "--wait")
        assert result.returncode == 0, result.stderr
        return result.stdout.split()[0]

    def read_metrics(self, substring=""):
        lines = self.call_admin("GET", "/metrics").body.decode().splitlines()
        return {
            line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1])
            for line in lines
            if line.startswith("playhead") and substring in line
        }

    def read_events(self, event=None):
        records = [
            json.loads(line)
            for line in open(f"{WORK_DIRECTORY}/{self.name}.log")
            if line.startswith("{") and line.endswith("\n")
        ]
        return [r for r in records if event in (None, r["event"])]


def start_swarm(name, *arguments, peer_count=8, throughput_ratio=30):
    torrent_path = f"{WORK_DIRECTORY}/{name}.torrent"
    start_process(
        [
            f"{BIN}/playhead-sim",
            "swarm",
            *arguments,
            "--peers",
            peer_count,
            "--throughput-ratio",
            throughput_ratio,
            "--torrent-out",
            torrent_path,
        ],
        name,
    )
    wait_until(lambda: os.path.exists(torrent_path), 120)
    return torrent_path


def start_synthetic_swarm(name="film", duration_s=7200, size_bytes=300_000_000, seed=1, **options):
    return start_swarm(
        name,
        "--synthetic",
        "--duration-s",
        duration_s,
        "--size-bytes",
        size_bytes,
        "--seed",
        seed,
        "--corrupt-fraction",
        0,
        "--seeder-fraction",
        1,
        **options,
    )


class Viewing:
    def __init__(self, host, token, film_id, position_s=0, rendition="720p", plain=False):
        self.position_s, self.rendition, self.generation, self.sequence, self.restate_token = (
            position_s,
            rendition,
            1,
            0,
            None,
        )
        self.reply = send_request(
            "POST",
            host.url + "/v1/viewings",
            {"film_id": film_id, "position_s": position_s, "rendition": rendition, "plain": plain},
            token,
        )
        self.base_urls = self.reply.parse_json()["base_urls"] if self.reply.status == 200 else []
        self.base_url = self.base_urls[0] if self.base_urls else None

    def send_statement(self, state, position_s=None, is_seek=False, timeout_s=20, **fields):
        self.position_s = self.position_s if position_s is None else position_s
        self.generation += is_seek
        for _ in range(2):
            self.sequence += 1
            body = {
                "generation": self.generation,
                "sequence": self.sequence,
                "position_s": self.position_s,
                "state": state,
                "rate": 1,
                "rendition": self.rendition,
                **fields,
            }
            if self.restate_token:
                body["restate_token"] = self.restate_token
            reply = send_request("PUT", self.base_url + "/playhead", body, timeout_s=timeout_s)
            if reply.status:
                self.restate_token = reply.parse_json().get("restate_token", self.restate_token)
            if reply.code != "restate_required":
                break
        return reply

    def list_segment_starts(self):
        if not hasattr(self, "starts_s"):
            playlist = send_request("GET", f"{self.base_url}/{self.rendition}/index.m3u8").body.decode()
            self.starts_s = [0, *itertools.accumulate(map(float, re.findall(r"#EXTINF:([0-9.]+)", playlist)))]
        return self.starts_s

    def get_segment(self, index, rendition=None, generation=None):
        """index is on a 2 s grid, and selects the segment that contains that time."""
        if len(self.list_segment_starts()) > 1:
            index = bisect.bisect_right(self.starts_s, index * 2 + 0.01) - 1
        return send_request(
            "GET",
            f"{self.base_url}/{rendition or self.rendition}/{index}.m4s?generation={generation or self.generation}",
        )

    def wait_for_segment(self, index, timeout_s, rendition=None):
        """Retries until timeout_s. Returns (reply, elapsed_s, refusal counts by code)."""
        start, refusals = time.time(), {}
        while (reply := self.get_segment(index, rendition)).status != 200 and time.time() - start < timeout_s:
            refusals[reply.code] = refusals.get(reply.code, 0) + 1
            time.sleep(0.5)
        return reply, round(time.time() - start, 2), refusals

    def close(self):
        return send_request("DELETE", self.base_url)


def run_in_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


SLEEPING_ENCODER = [
    "--encoder",
    "simulated",
    "--set",
    "encoder.simulated_cost=sleep",
    "--set",
    "encoder.cores=4",
    "--set",
    "encoder.simulated_byte_divisor=20",
]


def start_fleet(host_count, *arguments):
    client_url, peer_url = (f"http://127.0.0.1:{find_free_port()}" for _ in range(2))
    start_process(
        [
            "etcd",
            "--data-dir",
            WORK_DIRECTORY + "/etcd",
            "--listen-client-urls",
            client_url,
            "--advertise-client-urls",
            client_url,
            "--listen-peer-urls",
            peer_url,
            "--initial-advertise-peer-urls",
            peer_url,
            "--initial-cluster",
            "default=" + peer_url,
        ],
        "etcd",
    )
    hosts = [Host(*arguments, "--etcd", client_url, name=f"host{index}") for index in range(host_count)]
    time.sleep(2)
    return hosts


class Player:
    """A client that follows docs/api.md: it buffers 30 s, states `waiting` when its buffer is empty, sends heartbeats
    and retries every 503.
    """

    def __init__(self, host, member, film_id, position_s=0, rendition="720p"):
        self.viewing = Viewing(host, host.create_token("viewer", "--member", member), film_id, position_s, rendition)
        assert self.viewing.base_url, self.viewing.reply.body
        self.starts_s = self.viewing.list_segment_starts()
        self.lock, self.is_closed, self.state, self.rate = threading.RLock(), False, "waiting", 1
        self.position_s, self.stated_at, self.opened_at = position_s, time.time(), time.time()
        self.next_index = bisect.bisect_right(self.starts_s, position_s + 1e-4) - 1
        self.first_segment_s, self.segment_count, self.refusals, self.last_refusal, self.stalls = None, 0, {}, None, []
        run_in_thread(self.load_segments)
        run_in_thread(self.advance_clock)

    def get_position_s(self):
        return self.position_s + (self.rate * (time.time() - self.stated_at) if self.state == "playing" else 0)

    def get_stalled_s(self):
        return round(sum((end or time.time()) - start for start, end in self.stalls), 1)

    def send_state(self, state=None, rate=None, seek_s=None):
        with self.lock:
            self.position_s = min(self.get_position_s(), self.starts_s[-1]) if seek_s is None else seek_s
            self.stated_at, self.state, self.rate = time.time(), state or self.state, rate or self.rate
            if seek_s is not None:
                self.next_index = bisect.bisect_right(self.starts_s, seek_s + 1e-4) - 1
            self.viewing.send_statement(self.state, self.position_s, seek_s is not None, rate=self.rate)

    def advance_clock(self):
        while not self.is_closed:
            time.sleep(0.02)
            with self.lock:
                buffer_s = self.starts_s[self.next_index] - self.get_position_s()
                if self.is_closed:
                    return
                if self.state == "waiting" and buffer_s > 0.5:
                    if self.stalls and not self.stalls[-1][1]:
                        self.stalls[-1][1] = time.time()
                    self.send_state("playing")
                elif self.state == "playing" and buffer_s <= 0.05:
                    self.stalls.append([time.time(), None])
                    self.send_state("waiting")
                elif time.time() > self.stated_at + 5:
                    self.send_state()

    def load_segments(self):
        while not self.is_closed:
            index, generation = self.next_index, self.viewing.generation
            if index >= len(self.starts_s) - 1 or self.starts_s[index] > self.get_position_s() + 30:
                time.sleep(0.05)
                continue
            reply = send_request(
                "GET", f"{self.viewing.base_url}/{self.viewing.rendition}/{index}.m4s?generation={generation}"
            )
            if reply.status != 200:
                self.refusals[reply.code], self.last_refusal = self.refusals.get(reply.code, 0) + 1, reply.body.decode()
                time.sleep(0.5)
                continue
            with self.lock:
                if generation == self.viewing.generation:
                    self.next_index, self.segment_count = index + 1, self.segment_count + 1
                    self.first_segment_s = self.first_segment_s or round(time.time() - self.opened_at + 0.005, 2)

    def describe_progress(self):
        return (
            f"state={self.state} position_s={self.get_position_s():.0f} first_segment_s={self.first_segment_s} "
            f"segment_count={self.segment_count} stalled_s={self.get_stalled_s()} refusals={self.refusals}"
        )

    def close(self):
        self.is_closed = True
        self.viewing.close()


def read_metric(host, name):
    return sum(host.read_metrics(name).values())
