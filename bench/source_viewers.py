"""Times `source` of a kept film: cold seeks, and many viewers of one host at distinct positions.

    PYTHONPATH=bench:tests/system python3 bench/source_viewers.py FILM --viewer-count 500

A FILM that does not exist is written first, as MP4 if that is its suffix. PLAYHEAD_BIN_DIR selects the build.
In a fleet, the hosts share --server-cores equally, and the viewers use a host that has no copy of the film, if any.
"""

import argparse
import http.client
import json
import multiprocessing
import os
import random
import re
import resource
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass, field
from itertools import accumulate
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import psutil
from harness import Environment, Host, run_command, wait_until
from real_swarm.report import describe_samples
from serve_throughput import start_nginx

BUFFER_S = 10
HEARTBEAT_INTERVAL_S = 5
CLIP_DURATION_S = 20
RANGE_SIZE = 1 << 20
CLIP_OPTIONS = {
    "sdr": "-i testsrc2=s=1920x800:r=24,noise=c0s=9:c0f=t -c:v libx264 -preset superfast -b:v 7400k -g 96",
    "hdr": "-i testsrc2=s=3840x2160:r=24,noise=c0s=9:c0f=t -c:v libx265 -preset ultrafast -b:v 20M -g 48"
    " -pix_fmt yuv420p10le -x265-params log-level=0"
    " -colorspace bt2020nc -vf setparams=color_primaries=bt2020:color_trc=smpte2084",
}


@dataclass
class Stream:
    url: str
    token: str
    film_id: str
    tracks: list[str]
    starts_s: list[float]
    seek_points: list[int]


@dataclass
class Playback:
    fetched_s: float = 0
    stalled_s: float = 0
    request_durations_s: list[float] = field(default_factory=list)


class Viewer:
    """Keeps one connection and discards the bytes, so that a few cores can be hundreds of viewers."""

    def __init__(self, stream: Stream, index: int) -> None:
        self.stream, self.generation, self.sequence = stream, 1, 0
        self.connection = http.client.HTTPConnection(urlsplit(stream.url).netloc, timeout=60)
        self.buffer = bytearray(1 << 20)
        body = {"film_id": stream.film_id, "position_s": stream.starts_s[index] + 0.01, "rendition": "source"}
        self.path = "/v1/viewings/" + self.call_api("POST", "/v1/viewings", body)["viewing_id"]

    def call_api(self, method: str, path: str, body: dict[str, Any]) -> Any:
        self.connection.request(method, path, json.dumps(body), {"Authorization": f"Bearer {self.stream.token}"})
        response = self.connection.getresponse()
        content = response.read()
        if response.status >= 300:
            raise RuntimeError(f"{method} {path} got status {response.status}: {content!r}")
        return json.loads(content or "null")

    def state_position(self, position_s: float, state: str) -> None:
        self.sequence += 1
        statement = {"generation": self.generation, "sequence": self.sequence, "position_s": position_s + 0.01}
        self.call_api("PUT", f"{self.path}/playhead", statement | {"state": state, "rate": 1, "rendition": "source"})

    def fetch_segment(self, index: int) -> float:
        """Fetch every track, and return the time of the video's first byte."""
        first_byte_times = []
        for track in self.stream.tracks:
            while True:
                self.connection.request("GET", f"{self.path}/{track}/{index}.m4s?generation={self.generation}")
                response = self.connection.getresponse()
                if response.status != 503:
                    break
                response.read()
                time.sleep(0.25)
            if response.status != 200:
                raise RuntimeError(f"segment {index} of {track} got status {response.status}: {response.read()!r}")
            first_byte_times.append(time.monotonic())
            while response.readinto(self.buffer):
                pass
        return first_byte_times[0]


def play_film(stream: Stream, first_index: int, start_time: float, end_time: float) -> Playback:
    time.sleep(max(start_time - time.monotonic(), 0))
    viewer, playback = Viewer(stream, first_index), Playback()
    viewer.fetch_segment(first_index)
    origin_time, heartbeat_time = time.monotonic() - stream.starts_s[first_index], 0.0
    for index in range(first_index + 1, len(stream.starts_s) - 1):
        time.sleep(max(origin_time + stream.starts_s[index] - BUFFER_S - time.monotonic(), 0))
        if (now := time.monotonic()) > end_time:
            break
        if now > heartbeat_time:
            heartbeat_time = now + HEARTBEAT_INTERVAL_S
            viewer.state_position(now - origin_time, "playing")
        viewer.fetch_segment(index)
        playback.request_durations_s.append(time.monotonic() - now)
        stall_s = max(time.monotonic() - origin_time - stream.starts_s[index], 0)
        origin_time, playback.stalled_s = origin_time + stall_s, playback.stalled_s + stall_s
        playback.fetched_s = stream.starts_s[index + 1] - stream.starts_s[first_index]
    return playback


def play_in_threads(cores: list[int], viewers: list[tuple[Stream, int, float, float]]) -> list[Playback]:
    os.sched_setaffinity(0, cores)
    with ThreadPoolExecutor(len(viewers)) as pool:
        return list(pool.map(lambda arguments: play_film(*arguments), viewers))


def write_film(path: Path, kind: str, duration_s: int) -> None:
    clip, audio = path.with_suffix(".clip.mkv"), path.with_suffix(".ac3")
    ffmpeg = ["ffmpeg", "-v", "error", "-f", "lavfi"]
    run_command(*ffmpeg, *CLIP_OPTIONS[kind].split(), "-t", str(CLIP_DURATION_S), clip)
    run_command(*ffmpeg, *f"-i anoisesrc=r=48000:d={duration_s} -ac 6 -b:a 640k".split(), audio)
    clips = [f"+{clip}"] * (duration_s // CLIP_DURATION_S - 1)
    run_command("mkvmerge", "--quiet", "--output", path.with_suffix(".joined.mkv"), clip, *clips, audio)
    if path.suffix == ".mp4":
        run_command("ffmpeg", "-v", "error", "-i", path.with_suffix(".joined.mkv"), "-c", "copy", path)
        path.with_suffix(".joined.mkv").unlink()
    else:
        path.with_suffix(".joined.mkv").rename(path)
    clip.unlink()
    audio.unlink()


def start_hosts(environment: Environment, config: dict[str, Any], host_count: int, cores: list[int]) -> list[Host]:
    """Start a single host without etcd, or a fleet. Each host gets its own share of cores."""
    cluster = environment.start_cluster(0, config) if host_count > 1 else None
    hosts = cluster.hosts if cluster else []
    for index in range(host_count):
        host = Host(environment.directory, f"pinned-host-{index}", cluster.config if cluster else config)
        host_cores = cores[index * len(cores) // host_count : (index + 1) * len(cores) // host_count]
        host.command[:0] = ["taskset", "-c", ",".join(map(str, host_cores))]
        hosts.append(environment.start_process(host))
    if cluster:
        cluster.wait_until_converged()
    return hosts


def keep_film(environment: Environment, options: argparse.Namespace) -> tuple[Host, Stream]:
    swarm = environment.start_swarm(options.film, throughput_ratio=200, piece_bytes=2 << 20)
    config = {"encoder.backend": "x264", "log_level": "info", "source.keep": None, "source.bytes_per_second": 10**9}
    config |= {"encoder.scan_delay_s": 1 if options.scan else None, "owner.idle_delay_s": 1 if options.idle else None}
    hosts = start_hosts(environment, config, options.host_count, options.server_cores)
    film_id = hosts[0].add_film(swarm.torrent_path)
    path = f"/v1/films/{film_id}"
    wait_until(lambda: str(hosts[0].call_api("GET", path)["source"]["state"]) == "kept", "the film to be kept", 600)
    swarm.kill()
    host = min(hosts, key=lambda candidate: any(candidate.data_directory.glob("source-replicas/*/*")))
    if options.scan:
        wait_until(lambda: str(host.call_api("GET", path)["index_state"]) != "sampled", "the scan", 600)
    viewing = host.open_viewing(film_id, rendition="source")
    playlist = viewing.request_path("source/index.m3u8").text
    has_copied_audio = viewing.request_path("audio-0-source/init.mp4").ok
    viewing.close()
    return host, Stream(
        host.url,
        host.make_token("viewer"),
        film_id,
        ["source", "audio-0-source" if has_copied_audio else "audio-0"],
        list(accumulate(map(float, re.findall(r"#EXTINF:([0-9.]+)", playlist)), initial=0.0)),
        [int(index) for index in re.findall(r"#EXT-X-PLAYHEAD-SEEK-POINT\n.*\n(\d+)", playlist)],
    )


def measure_seeks(stream: Stream, seek_count: int, pause_s: float, generator: random.Random) -> None:
    viewer, first_byte_waits_ms, waits_ms = Viewer(stream, 0), [], []
    for index in generator.sample(stream.seek_points, seek_count):
        time.sleep(pause_s)
        start_time = time.monotonic()
        viewer.generation += 1
        viewer.state_position(stream.starts_s[index], "waiting")
        first_byte_waits_ms.append((viewer.fetch_segment(index) - start_time) * 1000)
        waits_ms.append((time.monotonic() - start_time) * 1000)
    print(f"seek to the first byte, ms: {describe_samples(first_byte_waits_ms)}")
    slowest = sorted(enumerate(first_byte_waits_ms), key=lambda item: -item[1])[:6]
    print("slowest seeks by their number, ms:", {number: round(wait_ms) for number, wait_ms in slowest})
    print(f"seek to the last byte of video and audio, ms: {describe_samples(waits_ms)}")


def get_cpu_times_s(host: Host) -> tuple[float, float]:
    return sum(psutil.Process(host.pid).cpu_times()[:2]), sum(
        sum(child.cpu_times()[:2]) for child in host.list_children()
    )


def measure_viewers(host: Host, stream: Stream, options: argparse.Namespace) -> None:
    count, cores, now = options.viewer_count, options.client_cores, time.monotonic()
    last_start_s = stream.starts_s[-1] - options.ramp_s - options.duration_s - BUFFER_S
    points = [point for point in stream.seek_points if stream.starts_s[point] < last_start_s]
    start_times = random.Random(options.seed).sample(
        [now + 1 + options.ramp_s * n / count for n in range(count)], count
    )
    end_time = now + options.ramp_s + options.duration_s
    viewers = [(stream, points[n * len(points) // count], start_times[n], end_time) for n in range(count)]
    initial_times_s = get_cpu_times_s(host)
    with multiprocessing.Pool(len(cores)) as pool:
        groups = pool.starmap(play_in_threads, [(cores, viewers[n :: len(cores)]) for n in range(len(cores))])
    playbacks = [playback for group in groups for playback in group]
    fetched_s = sum(playback.fetched_s for playback in playbacks)
    proxy_s, workers_s = ((end - start) / fetched_s for start, end in zip(initial_times_s, get_cpu_times_s(host)))
    stalls_s = [playback.stalled_s for playback in playbacks if playback.stalled_s > 0]
    print(f"{count} viewers fetched {fetched_s:.0f} film seconds; {len(stalls_s)} stalled, for {sum(stalls_s):.1f} s")
    print(f"core-seconds per film second: proxy {proxy_s:.4f}, workers {workers_s:.4f}")
    print("segment with audio, s:", describe_samples([s for item in playbacks for s in item.request_durations_s]))
    sizes = [process.memory_info().rss >> 20 for process in [psutil.Process(host.pid), *host.list_children()]]
    print(f"RSS, MiB: proxy {sizes[0]}, workers {sum(sizes[1:])}; {len(host.list_segment_files())} segments are saved")


def measure_stream_copy(film: Path, duration_s: float) -> None:
    initial = resource.getrusage(resource.RUSAGE_CHILDREN)
    arguments = "-map 0:v:0 -map 0:a:0 -c copy -movflags frag_keyframe+delay_moov -f mp4 -y /dev/null"
    run_command("ffmpeg", "-v", "error", "-i", film, *arguments.split())
    final = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu_s = final.ru_utime + final.ru_stime - initial.ru_utime - initial.ru_stime
    print(f"ffmpeg -c copy, core-seconds per film second: {cpu_s / duration_s:.4f}")


def measure_file_server(environment: Environment, film: Path, duration_s: float) -> None:
    """Fetch the film's file from nginx in ranges of the size of a segment."""
    connection = http.client.HTTPConnection(urlsplit(start_nginx(environment, film.resolve().parent, 1)).netloc)
    for offset in range(0, film.stat().st_size, RANGE_SIZE):
        connection.request("GET", f"/{film.name}", headers={"Range": f"bytes={offset}-{offset + RANGE_SIZE - 1}"})
        response = connection.getresponse()
        if not response.read() or response.status != 206:
            raise RuntimeError(f"nginx answered offset {offset} with status {response.status}")
    cpu_s = sum(sum(child.cpu_times()[:2]) for child in environment.processes[-1].list_children())
    print(f"nginx, core-seconds per film second: {cpu_s / duration_s:.4f}")


def main() -> None:
    cores = sorted(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("film", type=Path)
    parser.add_argument("--kind", choices=CLIP_OPTIONS, default="sdr", help="1080p at 8 Mbit/s, or 2160p HDR at 20")
    parser.add_argument("--film-duration-s", type=int, default=2200)
    parser.add_argument("--host-count", type=int, default=1)
    parser.add_argument("--server-cores", type=int, nargs="+", default=cores[:4])
    parser.add_argument("--client-cores", type=int, nargs="+", default=cores[-4:])
    parser.add_argument("--seek-count", type=int, default=0)
    parser.add_argument("--viewer-count", type=int, default=0)
    parser.add_argument("--ramp-s", type=float, default=40, help="the viewers arrive during this time")
    parser.add_argument("--duration-s", type=float, default=30, help="then all play for this time")
    parser.add_argument("--scan", action="store_true", help="wait until the host has scanned the film")
    parser.add_argument("--idle", action="store_true", help="let idle preparation begin after the scan")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    if not options.film.exists():
        write_film(options.film, options.kind, options.film_duration_s)
    with tempfile.TemporaryDirectory() as directory, closing(Environment(Path(directory))) as environment:
        os.sched_setaffinity(0, options.server_cores)
        host, stream = keep_film(environment, options)
        os.sched_setaffinity(0, options.client_cores)
        print("tracks:", *stream.tracks, flush=True)
        if options.seek_count:
            # Faster seeks would exceed the holders' encoder.max_film_send_mbit_s, like a premiere.
            pause_s = 0.05 if options.host_count == 1 else 0.25
            measure_seeks(stream, options.seek_count, pause_s, random.Random(options.seed))
        if options.viewer_count:
            measure_viewers(host, stream, options)
            measure_stream_copy(options.film, stream.starts_s[-1])
            measure_file_server(environment, options.film, stream.starts_s[-1])
        if options.idle:
            print("finished idle tasks:", *(event["task"] for event in host.list_events("idle_task_finished")))


if __name__ == "__main__":
    main()
