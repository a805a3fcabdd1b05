"""Measures the freezes of stock players on an adaptive link while their bandwidth falls and recovers.

Each run of Playhead has a new host with real x264, a kept film and nothing saved. The runs of nginx, which alternate
with them, serve the same playlists and segments from files. The server `prepared` is a host that has been idle, and so
has made the film's first seconds in every transcode.

    PYTHONPATH=bench:tests/system python3 bench/adaptive_link.py WORK_DIRECTORY
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any
from urllib.parse import urljoin, urlsplit

from adaptive_players import COMMANDS, AdaptivePlayer
from harness import Environment, Host, Process, find_free_address, get_binary, send_request, wait_until
from harness.viewer_proxy import ViewerProxy
from last_mile_films import FORMATS, get_film
from real_swarm.report import describe_samples

FAST_MBIT_PER_S, SLOW_MBIT_PER_S = 12, 2.5
ROUND_TRIP_S = 0.04


@contextmanager
def make_environment() -> Iterator[Environment]:
    with tempfile.TemporaryDirectory() as directory, closing(Environment(Path(directory))) as environment:
        yield environment


def start_playhead(environment: Environment, film: Path, has_been_idle: bool = False) -> tuple[Host, str]:
    """Return the host and the default link, once the film is kept and its swarm has gone."""
    swarm = environment.start_swarm(film, throughput_ratio=60, piece_bytes=2 << 20)
    config = {"encoder.backend": "x264", "source.keep": None, "source.bytes_per_second": 10**8}
    idle_config = {"encoder.scan_delay_s": 1, "owner.idle_delay_s": 2, "owner.prepare_when_idle": True}
    host = environment.start_host(config | (idle_config if has_been_idle else {}))
    film_id = host.add_film(swarm.torrent_path)
    wait_until(lambda: host.list_events("source_replicated"), "the film to be kept", timeout_s=300)
    swarm.kill()
    if has_been_idle:
        wait_until(lambda: host.list_events("idle_task_finished", task="starts"), "the prepared starts", timeout_s=600)
    return host, host.call_api("POST", "/v1/viewings", json={"film_id": film_id, "plain": True})["playlist_url"]


def copy_playlist(url: str, path: Path) -> None:
    """Save url and everything that it refers to, except the I-frame playlist."""
    response = send_request("GET", url)
    response.raise_for_status()
    if path.suffix == ".m3u8":
        for uri in re.findall(r'(?m)(?:^(?=[^#\n])|(?:MAP:|MEDIA:.*)URI=")([^"\n]+)', response.text):
            copy_playlist(urljoin(url, uri), path.parent / uri)
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(response.content)


def save_link(film: Path) -> None:
    """Save the film's default link for start_nginx(), unless that has been done."""
    if not (film.with_suffix(".hls") / "master.m3u8").exists():
        with make_environment() as environment:
            host, url = start_playhead(environment, film)
            # A preparation decodes the film once for all renditions.
            film_id = host.call_api("GET", "/v1/films")["films"][0]["film_id"]
            command = [get_binary("playhead"), "prepare", film_id, "--server", host.url]
            command += [f"--rendition={name}" for name in re.findall(r"(?m)^(\d+p)/", send_request("GET", url).text)]
            variables = os.environ | {"PLAYHEAD_TOKEN": host.make_token("admin")}
            subprocess.run(command, env=variables, stdout=subprocess.DEVNULL, check=True)
            copy_playlist(url, film.with_suffix(".hls") / "master.m3u8")


def start_nginx(environment: Environment, root: Path) -> str:
    directory, address = environment.directory, find_free_address()
    paths = "".join(f"{kind}_temp_path {directory};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (directory / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {directory}/nginx.pid; events {{}} http {{ access_log off; sendfile on;"
        f" include /etc/nginx/mime.types; gzip on; gzip_types application/vnd.apple.mpegurl;"
        f" {paths} server {{ listen {address}; root {root}; }} }}"
    )
    command: list[str | Path] = ["/usr/sbin/nginx", "-e", "stderr", "-c", directory / "nginx.conf"]
    environment.start_process(Process(command, directory / "nginx.log"))
    wait_until((directory / "nginx.pid").exists, "nginx to listen")
    return f"http://{address}/master.m3u8"


class TracingProxy(ViewerProxy):
    """Adds a round trip to each request, and records the time of each request and response header."""

    def __init__(self, target_address: str) -> None:
        super().__init__(target_address)
        self.trace: list[tuple[float, str]] = []
        self.on_request = self._delay_request

    def delay_response(self, block: bytes) -> None:
        if block.startswith(b"HTTP/1.1 "):
            fields = re.findall(rb"(?im)^HTTP/1.1 \d+|^content-length: \d+|hold;dur=\d+", block[:1000])
            self.trace.append((time.monotonic(), "    " + b" ".join(fields).decode()))
        super().delay_response(block)

    def write_trace(self, path: Path, events: list[tuple[float, str]]) -> None:
        trace = sorted(self.trace + events)
        path.write_text("".join(f"{time_s - trace[0][0]:7.2f} {text}\n" for time_s, text in trace))

    def _delay_request(self, block: bytes) -> None:
        if path := re.match(rb"GET \S*?([^/ ]*/[^/ ]*) ", block):
            self.trace.append((time.monotonic(), path[1][-40:].decode()))
        time.sleep(ROUND_TRIP_S)


def measure_playback(player_name: str, url: str, phases_s: list[float], trace_path: Path) -> dict[str, Any]:
    address = urlsplit(url)
    with closing(TracingProxy(address.netloc)) as proxy:
        proxy.bytes_per_second = FAST_MBIT_PER_S * 1e6 / 8
        with closing(AdaptivePlayer(player_name, proxy.url + address.path)) as player:
            start_s = player.wait_until_playing()
            for mbit_per_s, duration_s in zip((FAST_MBIT_PER_S, SLOW_MBIT_PER_S, FAST_MBIT_PER_S), phases_s):
                proxy.bytes_per_second = mbit_per_s * 1e6 / 8
                time.sleep(duration_s)
            freezes_s = [round(freeze_s, 2) for freeze_s in player.list_freezes_s()]
            proxy.write_trace(trace_path, player.describe_freezes())
            return {
                "start_s": start_s,
                "freezes_s": freezes_s,
                "heights": player.list_heights(),
                "errors": player.errors,
            }


def describe_host(host: Host) -> dict[str, Any]:
    begun = host.list_events("segment_begun")
    renditions = [event["rendition"] for event in begun if re.fullmatch(r"\d+p", event["rendition"])]
    stalled = re.search(r"(?m)^playhead_stalled_seconds_total (\S+)", host.send_request("GET", "/metrics").text)
    return {
        "encoded_count": len(renditions),
        "encoder_switch_count": sum(earlier != later for earlier, later in zip(renditions, renditions[1:])),
        "reported_stall_s": float(stalled[1]) if stalled else 0,
    }


def run_once(options: argparse.Namespace, film: Path, player_name: str, server: str, run_index: int) -> dict[str, Any]:
    trace_path = options.directory / f"{player_name}-{server}-{run_index}.trace"
    with make_environment() as environment:
        if server == "nginx":
            url = start_nginx(environment, film.with_suffix(".hls"))
            result = measure_playback(player_name, url, options.phases_s, trace_path)
        else:
            host, url = start_playhead(environment, film, server == "prepared")
            result = measure_playback(player_name, url, options.phases_s, trace_path) | describe_host(host)
            shutil.copy(host.log_path, trace_path.with_suffix(".log"))
    result = {"player": player_name, "server": server, "run": run_index, "load": round(os.getloadavg()[0])} | result
    print(json.dumps(result), flush=True)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="keeps the film, the files for nginx, and each run's trace")
    parser.add_argument("--run-count", type=int, default=20)
    parser.add_argument("--job-count", type=int, default=1, help="concurrent runs; each needs up to three cores")
    parser.add_argument("--players", nargs="+", choices=COMMANDS, default=list(COMMANDS))
    parser.add_argument(
        "--servers", nargs="+", choices=["playhead", "prepared", "nginx"], default=["playhead", "nginx"]
    )
    parser.add_argument("--film", choices=FORMATS, default="1080p")
    parser.add_argument("--phases-s", nargs=3, type=float, default=[15, 60, 25], help="fast, slow and fast again")
    options = parser.parse_args()
    film = get_film(options.directory.resolve(), options.film, 60 * (int(sum(options.phases_s)) // 60 + 1))
    if "nginx" in options.servers:
        save_link(film)
    cases = [(player, server) for player in options.players for server in options.servers]
    with ThreadPoolExecutor(options.job_count) as pool:
        jobs = [(*case, run_index) for run_index in range(options.run_count) for case in cases]
        results = list(pool.map(lambda job: run_once(options, film, *job), jobs))
    for case in cases:
        runs = [result for result in results if (result["player"], result["server"]) == case]
        print(*case, "frozen_s", describe_samples(sum(run["freezes_s"]) for run in runs), end=" ")
        print("start_s", describe_samples(run["start_s"] for run in runs))


if __name__ == "__main__":
    main()
