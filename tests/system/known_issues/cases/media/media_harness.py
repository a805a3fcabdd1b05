"""Starts one host and one web seed on loopback, and fetches segments."""

import atexit
import hashlib
import http.client
import json
import os
import random
import re
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import unquote, urlsplit

import numpy

PLAYHEAD = os.path.abspath(os.environ["PLAYHEAD_BIN_DIR"] + "/playhead")
WORK_DIRECTORY = Path(tempfile.mkdtemp(prefix="media-"))
SECRET_PATH = WORK_DIRECTORY / "secret"
PORT_RANGE = range(15000, 16000)
PIECE_SIZE = 1 << 16
SAMPLE_RATE = 48000
IS_CONTROL = "--control" in sys.argv
processes = []


def remove_resources():
    for process in processes:
        process.kill()
        process.wait()
    shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)


atexit.register(remove_resources)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def run_check(check):
    """`check` returns (has_passed, last output line). An exception is a set-up failure."""
    try:
        has_passed, summary = check()
    except Exception:
        traceback.print_exc()
        print("set-up failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if has_passed else 1)


def run_ffmpeg(arguments, output_name):
    path = WORK_DIRECTORY / output_name
    path.parent.mkdir(parents=True, exist_ok=True)
    subprocess.run(
        ["ffmpeg", "-nostdin", "-v", "error", "-y", *shlex.split(arguments), str(path)], check=True, cwd=WORK_DIRECTORY
    )
    return path


def find_free_port():
    while True:
        port = random.SystemRandom().choice(PORT_RANGE)
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
                return port
            except OSError:
                pass


def encode_bencode(value):
    if isinstance(value, int):
        return b"i%de" % value
    if isinstance(value, list):
        return b"l" + b"".join(map(encode_bencode, value)) + b"e"
    if isinstance(value, dict):
        return b"d" + b"".join(encode_bencode(key) + encode_bencode(value[key]) for key in sorted(value)) + b"e"
    data = os.fsencode(value)
    return b"%d:%s" % (len(data), data)


def send_request(method, url, body=None, token=None):
    """Returns (status, body). Status 0 is a connection error."""
    parts = urlsplit(url)
    headers = {"Content-Type": "application/x-bittorrent" if isinstance(body, bytes) else "application/json"}
    if token:
        headers["Authorization"] = "Bearer " + token
    connection = http.client.HTTPConnection(parts.hostname, parts.port, timeout=30)
    try:
        connection.request(
            method,
            parts.path + ("?" + parts.query if parts.query else ""),
            json.dumps(body) if isinstance(body, dict) else body,
            headers,
        )
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error).encode()
    finally:
        connection.close()


def retry_request(method, url, body=None, token=None, timeout_s=40):
    deadline = time.monotonic() + timeout_s
    while (reply := send_request(method, url, body, token))[0] in (0, 429, 503) and time.monotonic() < deadline:
        time.sleep(0.2)
    return reply


class WebSeed:
    def __init__(self):
        paths = self.paths = {}
        self.maximum_delay_s, web_seed = 0, self

        class RangeHandler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def log_message(self, *arguments):
                pass

            def do_GET(self):
                path = paths[unquote(self.path)]
                time.sleep(random.uniform(0, web_seed.maximum_delay_s))
                first, last = map(int, re.match(r"bytes=(\d+)-(\d+)", self.headers["Range"]).groups())
                with open(path, "rb") as file:
                    file.seek(first)
                    data = file.read(last - first + 1)
                self.send_response(206)
                self.send_header("Content-Range", f"bytes {first}-{last}/{path.stat().st_size}")
                self.send_header("Content-Length", str(len(data)))
                self.end_headers()
                self.wfile.write(data)

        self.server = ThreadingHTTPServer(("127.0.0.1", find_free_port()), RangeHandler)
        self.server.handle_error = lambda *arguments: None
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def build_torrent(self, source):
        """`source` is a file or a directory. Each call gives a new info hash."""
        salt = os.urandom(6).hex()
        files = sorted(path for path in source.rglob("*") if path.is_file()) if source.is_dir() else [source]
        data = b"".join(path.read_bytes() for path in files)
        info = {
            "name": source.name,
            "piece length": PIECE_SIZE,
            "source": salt,
            "pieces": b"".join(
                hashlib.sha1(data[offset : offset + PIECE_SIZE]).digest() for offset in range(0, len(data), PIECE_SIZE)
            ),
        }
        if source.is_dir():
            info["files"] = [
                {"length": path.stat().st_size, "path": list(path.relative_to(source).parts)} for path in files
            ]
        else:
            info["length"] = len(data)
        self.paths.update({f"/{salt}/{path.relative_to(source.parent)}": path for path in files})
        return encode_bencode({"info": info, "url-list": [f"http://127.0.0.1:{self.server.server_port}/{salt}/"]})


class Host:
    def __init__(self, *arguments, prefix=()):
        self.port, self.web_seed = find_free_port(), WebSeed()
        self.url, self.data_directory = f"http://127.0.0.1:{self.port}", WORK_DIRECTORY / f"host-{self.port}"
        self.log_path = WORK_DIRECTORY / f"host-{self.port}.log"
        self.command = [
            *prefix,
            PLAYHEAD,
            "serve",
            "--loopback-only",
            "--listen",
            f"127.0.0.1:{self.port}",
            "--data-dir",
            str(self.data_directory),
            "--secret-file",
            str(SECRET_PATH),
            *arguments,
        ]
        self.start_process()
        self.token = subprocess.check_output(
            [PLAYHEAD, "token", "--role", "admin", "--secret-file", SECRET_PATH], text=True
        ).strip()

    def start_process(self):
        log = open(self.log_path, "ab")
        self.process = subprocess.Popen(self.command, stdout=log, stderr=log)
        processes.append(self.process)
        status, body = retry_request("GET", self.url + "/healthz")
        assert status == 200, body

    def add_film(self, source):
        """Returns the film's description once its state is not `indexing`."""
        status, body = retry_request(
            "POST", self.url + "/v1/films", self.web_seed.build_torrent(Path(source)), self.token
        )
        assert status in (200, 201, 202), body
        film_id, deadline = json.loads(body)["film_id"], time.monotonic() + 90
        while (film := json.loads(retry_request("GET", f"{self.url}/v1/films/{film_id}", None, self.token)[1]))[
            "state"
        ] == "indexing":
            assert time.monotonic() < deadline, film
            time.sleep(0.1)
        return film


class Viewing:
    def __init__(self, host, film, rendition="360p", position_s=0):
        request = {"film_id": film["film_id"], "position_s": position_s, "rendition": rendition}
        status, body = retry_request("POST", host.url + "/v1/viewings", request, host.token)
        assert status == 200, body
        self.base_url, self.rendition = json.loads(body)["base_urls"][0].rstrip("/"), rendition
        self.generation, self.sequence = 1, 0
        playlist = retry_request("GET", f"{self.base_url}/{rendition}/index.m3u8")[1].decode()
        self.durations_s = [float(value) for value in re.findall(r"#EXTINF:([0-9.]+)", playlist)]
        self.starts_s = [sum(self.durations_s[:index]) for index in range(len(self.durations_s))]

    def send_statement(self, index, is_seek=False):
        self.generation += is_seek
        self.sequence += 1
        return retry_request(
            "PUT",
            self.base_url + "/playhead",
            {
                "generation": self.generation,
                "sequence": self.sequence,
                "position_s": self.starts_s[index] + 0.002,
                "state": "playing",
                "rate": 1,
                "rendition": self.rendition,
            },
        )

    def get_segment(self, rendition, index, timeout_s=40):
        extension = "vtt" if rendition.startswith("subtitles") else "m4s"
        return retry_request(
            "GET", f"{self.base_url}/{rendition}/{index}.{extension}?generation={self.generation}", timeout_s=timeout_s
        )

    def get_init_segment(self, rendition):
        return retry_request("GET", f"{self.base_url}/{rendition}/init.mp4")[1]

    def play_film(self, renditions):
        """Requests every segment in order. Returns a list of (status, body) for each of `renditions`."""
        replies = {rendition: [] for rendition in renditions}
        for index in range(len(self.starts_s)):
            self.send_statement(index)
            for rendition in renditions:
                replies[rendition].append(self.get_segment(rendition, index))
        return replies

    def close(self):
        send_request("DELETE", self.base_url)


def compute_reference(path, rendition, index):
    """Returns None if `playhead reference` fails."""
    result = subprocess.run(
        [PLAYHEAD, "reference", str(path), "--rendition", rendition, "--index", str(index)], capture_output=True
    )
    return result.stdout if result.returncode == 0 else None


def join_segments(viewing, rendition, replies):
    path = WORK_DIRECTORY / f"served-{os.urandom(4).hex()}.mp4"
    path.write_bytes(viewing.get_init_segment(rendition) + b"".join(body for status, body in replies if status == 200))
    return path


def decode_audio(path, track_index=0, filters="anull"):
    """Returns stereo samples at SAMPLE_RATE, with shape (sample_count, 2)."""
    command = [
        "ffmpeg",
        "-nostdin",
        "-v",
        "quiet",
        "-i",
        str(path),
        "-map",
        f"0:a:{track_index}",
        "-af",
        filters,
        "-ac",
        "2",
        "-ar",
        str(SAMPLE_RATE),
        "-f",
        "f32le",
        "-",
    ]
    return numpy.frombuffer(subprocess.run(command, capture_output=True).stdout, numpy.float32).reshape(-1, 2)


def measure_levels(samples, window_ms=20):
    """Returns the root mean square of each window."""
    size = SAMPLE_RATE * window_ms // 1000
    window_count = len(samples) // size
    return numpy.sqrt((samples[: window_count * size].reshape(window_count, -1) ** 2).mean(axis=1))


def serve_tracks(source, renditions):
    """Plays `source` through a new host. Returns the viewing and the replies for each of `renditions`."""
    host = Host()
    film = host.add_film(source)
    assert film["state"] == "ready", film
    viewing = Viewing(host, film)
    return viewing, viewing.play_film(renditions)


def list_reference_mismatches(path, rendition, replies):
    return [
        index
        for index, (status, body) in enumerate(replies)
        if status == 200 and body != compute_reference(path, rendition, index)
    ]


def decode_thumbnails(path):
    """Returns each frame as a row of 48x32 RGB values."""
    command = [
        "ffmpeg",
        "-nostdin",
        "-v",
        "quiet",
        "-threads",
        "1",
        "-i",
        str(path),
        "-map",
        "0:V:0",
        "-vsync",
        "passthrough",
        "-vf",
        "scale=48:32:flags=area+accurate_rnd+full_chroma_int,format=rgb24",
        "-f",
        "rawvideo",
        "-",
    ]
    return (
        numpy.frombuffer(subprocess.run(command, capture_output=True).stdout, numpy.uint8)
        .reshape(-1, 48 * 32 * 3)
        .astype(numpy.int16)
    )


def check_pictures(path, maximum_error=10):
    """Compares `360p` with FFmpeg's frames by position. Returns the result for run_check()."""
    viewing, replies = serve_tracks(path, ["360p"])
    expected, served = decode_thumbnails(path), decode_thumbnails(join_segments(viewing, "360p", replies["360p"]))
    count = min(len(expected), len(served))
    errors = numpy.abs(expected[:count] - served[:count]).mean(axis=1)
    wrong_count = int((errors > maximum_error).sum()) + abs(len(expected) - len(served))
    return (
        wrong_count == 0,
        (
            f"expected FFmpeg's picture in all {len(expected)} frames, got {wrong_count} wrong or missing frames "
            f"(mean RGB error up to {errors.max():.0f} of 255)"
        ),
    )


def parse_cues(body):
    """Returns (start_s, end_s, text) for each cue of a WebVTT segment."""
    pattern = r"^00:(\d\d):([\d.]+) --> 00:(\d\d):([\d.]+).*\n((?:.+\n)*)"
    return [
        (60 * int(fields[0]) + float(fields[1]), 60 * int(fields[2]) + float(fields[3]), fields[4].strip())
        for fields in re.findall(pattern, body.decode(), re.M)
    ]


def serve_cues(source):
    """Returns the viewing and the cues in each segment of `subtitles-0`, which are None if the film has no such
    track.
    """
    host = Host()
    film = host.add_film(source)
    assert film["state"] == "ready", film
    viewing = Viewing(host, film)
    if not any(track["id"] == "subtitles-0" for track in film["tracks"]):
        return viewing, None
    return viewing, [parse_cues(body) for _, body in viewing.play_film(["360p", "subtitles-0"])["subtitles-0"]]


def write_file(name, data):
    path = WORK_DIRECTORY / name
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(data.encode() if isinstance(data, str) else data)
    return path
