"""Times each listing on a full catalogue with every member's progress, and the event loop's delay meanwhile.

Run it after `make build`: PYTHONPATH=bench:tests/system /usr/bin/python3 bench/member_listings.py
"""

import argparse
import base64
import hashlib
import random
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

import jwt
import psutil
import requests
from catalogue_scale import TIMEOUT_S, count_keys, fill_etcd, make_record

from harness import Environment, Host, get_json, send_request, wait_until

WORDS = "night city last blue river été war love man house dark king Москва star lost 東京 day road".split()
EPISODE_SHARE = 0.4
EPISODES_PER_SERIES = 20
# Member 0 has this many films. The others have an exponential number with the mean below.
HEAVY_MEMBER_FILM_COUNT = 5000
MEAN_FILM_COUNT = 20
FIELDS_PER_REQUEST = 500_000
PROBE_DURATION_S = 0.002


def make_title(index: int, film_count: int) -> str:
    is_episode = index < EPISODE_SHARE * film_count
    series, episode = divmod(index, EPISODES_PER_SERIES)
    name = " ".join(random.Random(-series if is_episode else index).choices(WORDS, k=3)).title()
    return (
        f"{name} {series} S{episode // 10 + 1:02}E{episode % 10 + 1}" if is_episode else f"{name} ({1930 + index % 95})"
    )


def get_film_id(index: int) -> str:
    return hashlib.sha1(str(index).encode()).hexdigest()


def store_progress(host: Host, member_count: int, film_count: int) -> None:
    generator, film_ids = random.Random(1), list(map(get_film_id, range(film_count)))
    lines: list[str] = []
    for member in range(member_count):
        account = base64.urlsafe_b64encode(hashlib.sha256(f"sub {member}".encode()).digest()[:9]).decode()
        count = 1 + int(generator.expovariate(1 / MEAN_FILM_COUNT)) if member else HEAVY_MEMBER_FILM_COUNT
        for film_id in generator.sample(film_ids, min(count, film_count)):
            timestamp, is_watched = generator.randrange(10**12, 15 * 10**11), generator.random() < 0.7
            lines.append(f"{account}/position/{film_id}\t{timestamp}\t{0 if is_watched else 123.456}\n")
            lines += [f"{account}/watched/{film_id}\t{timestamp}\ttrue\n"] * is_watched
        if len(lines) >= FIELDS_PER_REQUEST or member == member_count - 1:
            body = {"entries": [{"fields": "".join(lines)}]}
            get_json(host.send_request("POST", "/v1/member-state", json=body, timeout_s=TIMEOUT_S))
            lines = []


def probe_event_loop(url: str, stop_path: Path) -> list[float]:
    """Return the times of requests that only pass through the host's event loop, until stop_path exists."""
    durations_s = []
    with requests.Session() as session:
        session.trust_env = False
        while not stop_path.exists():
            start_time = time.monotonic()
            session.get(f"{url}/healthz").raise_for_status()
            durations_s.append(time.monotonic() - start_time)
            time.sleep(PROBE_DURATION_S)
    stop_path.unlink()
    return durations_s


def format_durations(durations_s: list[float]) -> str:
    ordered_ms = sorted(1000 * duration_s for duration_s in durations_s)
    p50_ms, p99_ms = ordered_ms[len(ordered_ms) // 2], ordered_ms[int(0.99 * len(ordered_ms))]
    return f"{p50_ms:.0f}/{p99_ms:.0f}/{ordered_ms[-1]:.0f}"


class Benchmark:
    def __init__(self, host: Host, directory: Path, member_count: int, sample_count: int) -> None:
        self.host = host
        self.stop_path = directory / "stop"
        self.member_count = member_count
        self.sample_count = sample_count
        self.key = host.make_token("viewer", "--print-key")
        self.session = requests.Session()
        self.session.trust_env = False

    def fetch(self, method: str, url: str, member: int | None = None, **options: Any) -> requests.Response:
        name = str(random.randrange(1, self.member_count) if member is None else member)
        headers = {"Authorization": f"Bearer {jwt.encode({'exp': time.time() + 600, 'sub': name}, self.key)}"}
        response = self.session.request(method, self.host.url + url, headers=headers | {"Depth": "1"}, **options)
        response.raise_for_status()
        assert b'"is_progress_known":false' not in response.content
        return response

    def measure(self, name: str, action: Callable[[], requests.Response], prepare: Callable[[], object] = int) -> None:
        durations_s = []
        with ProcessPoolExecutor(1) as pool:
            probes = pool.submit(probe_event_loop, self.host.url, self.stop_path)
            time.sleep(0.2)
            for _ in range(self.sample_count):
                prepare()
                start_time = time.monotonic()
                size = len(action().content)
                durations_s.append(time.monotonic() - start_time)
            self.stop_path.touch()
            print(
                f"{name}: {format_durations(durations_s)}, {size // 1000} kB; loop {format_durations(probes.result())}"
            )

    def measure_listings(self, film_count: int) -> None:
        def measure_url(name: str, url: str, member: int | None = None, method: str = "GET") -> None:
            self.measure(name, lambda: self.fetch(method, url, member))

        series = self.fetch("GET", "/v1/titles?kind=series").json()
        assert series["total_count"] == EPISODE_SHARE * film_count / EPISODES_PER_SERIES
        assert self.fetch("GET", "/v1/me/continue", 0).json()["total_count"] > 100
        device = self.fetch("POST", "/v1/me/devices", 1).json()["url"].removeprefix(self.host.url)
        print(f"p50/p99/maximum in ms of {self.sample_count} requests, and of /healthz meanwhile")
        measure_url("titles", f"/v1/titles?offset={film_count // 4}")
        measure_url("titles, heavy member", "/v1/titles", 0)
        measure_url("search", "/v1/titles?query=ete+night")
        measure_url("recently added", "/v1/titles?order=added")
        measure_url("series", f"/v1/series/{series['items'][0]['series_id']}")
        measure_url("continue", "/v1/me/continue")
        measure_url("continue, heavy member", "/v1/me/continue", 0)
        measure_url("one film", f"/v1/me/films/{get_film_id(0)}")
        measure_url("Stremio search", f"{device}catalog/movie/all/search=night&skip=100.json")
        measure_url("Stremio streams", f"{device}stream/movie/playhead:{get_film_id(0)}.json")
        measure_url("WebDAV Films", f"{device}Films/", method="PROPFIND")
        measure_url("playlist Films", f"{device}Films/")
        film_url = f"/v1/me/films/{get_film_id(0)}"
        self.measure("set a position", lambda: self.fetch("PUT", film_url, json={"position_s": 9}))
        headers = {"Authorization": f"Bearer {self.host.make_token('admin')}"}

        def rename_film() -> None:
            url, body = f"{self.host.url}/v1/films/{get_film_id(film_count - 1)}", {"title": str(random.random())}
            get_json(send_request("PATCH", url, headers=headers, json=body))

        self.measure("titles after a rename", lambda: self.fetch("GET", "/v1/titles"), rename_film)


def run_benchmark(environment: Environment, arguments: argparse.Namespace) -> None:
    def is_converted() -> bool:
        time.sleep(1)
        return bool(count_keys(cluster, "catalogue") > arguments.films)

    record = make_record(environment)
    cluster = environment.start_cluster(arguments.hosts, {"log_level": "info"})
    for host in cluster.hosts:
        host.stop()
    fill_etcd(cluster, record, arguments.films, lambda index: make_title(index, arguments.films))
    for host in cluster.hosts:
        host.spawn()
    for host in cluster.hosts:
        wait_until(host.is_ready, "the host to be ready", TIMEOUT_S)
    wait_until(is_converted, "every entry to be in etcd", TIMEOUT_S)
    host, start_time = cluster.hosts[0], time.monotonic()
    store_progress(host, arguments.members, arguments.films)
    size_mb = sum(path.stat().st_size for path in host.data_directory.glob("members/????")) // 10**6
    print(f"restore of {arguments.members} members: {time.monotonic() - start_time:.0f} s, {size_mb} MB on a host")
    Benchmark(host, environment.directory, arguments.members, arguments.samples).measure_listings(arguments.films)
    for delay_s in (0, 65):
        time.sleep(delay_s)
        sizes_mb = [psutil.Process(other.pid).memory_info().rss // 10**6 for other in cluster.hosts]
        print(f"RSS {delay_s} s later: {sizes_mb} MB; the first host has served the listings")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--hosts", type=int, default=3, help="the number of hosts; each of three has every record")
    parser.add_argument("--films", type=int, default=20_000, help="the size of the catalogue, a multiple of 50")
    parser.add_argument("--members", type=int, default=100_000, help="the number of members with progress")
    parser.add_argument("--samples", type=int, default=300, help="the number of requests of each kind")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, closing(Environment(Path(directory))) as environment:
        run_benchmark(environment, arguments)


if __name__ == "__main__":
    main()
