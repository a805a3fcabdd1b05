"""Measures what a large catalogue costs: adding and indexing, paging, idle hosts, restarts and swarm connections.

Run it after `make build`: PYTHONPATH=tests/system /usr/bin/python3 bench/large_catalogue.py
"""

import argparse
import re
import statistics
import tempfile
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from itertools import cycle
from pathlib import Path
from typing import Any

import psutil

from harness import Environment, Host, Process, get_json, make_synthetic_film, send_request, wait_until
from harness.browser import run_scenario
from harness.commands import get_output, run_on_host
from harness.seeders import LibtorrentSeeder, find_free_port, read_torrent, run_tracker, write_torrent

CONFIG = {"log_level": "info"}
CLIENT_COUNT = 8
PAGE_SIZE = 100
IDLE_DURATION_S = 20
SETTLED_CORE_SHARE = 0.1
SETTLING_TIMEOUT_S = 120
REPEAT_COUNT = 3
INDEXING_TIMEOUT_S = 600


def write_films(directory: Path, film_count: int) -> list[Path]:
    """Return the torrents of 10 s films that differ in their name and in 8 bytes of one frame."""
    template = make_synthetic_film(directory / "template.mkv", duration_s=10, size_bytes=60_000).path.read_bytes()
    torrent_paths = []
    for index in range(film_count):
        path = directory / f"Film {index:05} of the club's collection (1080p).mkv"
        path.write_bytes(template[:30_000] + index.to_bytes(8, "big") + template[30_008:])
        torrent_paths.append(write_torrent(path))
    return torrent_paths


def measure_duration_s(action: Callable[[], object]) -> float:
    start_time = time.monotonic()
    action()
    return time.monotonic() - start_time


def print_durations(name: str, durations_s: Iterable[float]) -> None:
    values_ms = [1000 * duration_s for duration_s in durations_s]
    print(f"{name}: median {statistics.median(values_ms):.1f} ms, maximum {max(values_ms):.1f} ms, n={len(values_ms)}")


def get_cpu_s(process: Process) -> float:
    return float(sum(psutil.Process(process.pid).cpu_times()[:2]))


def measure_core_share(hosts: list[Host], duration_s: float) -> float:
    start_cpu_s = sum(map(get_cpu_s, hosts))
    time.sleep(duration_s)
    return (sum(map(get_cpu_s, hosts)) - start_cpu_s) / duration_s / len(hosts)


def print_idle_cost(name: str, hosts: list[Host]) -> None:
    def has_settled() -> bool:
        return measure_core_share(hosts, 2) < SETTLED_CORE_SHARE

    start_time = time.monotonic()
    with suppress(TimeoutError):
        wait_until(has_settled, "background work to end", SETTLING_TIMEOUT_S)
    settling_s = time.monotonic() - start_time
    core_share = measure_core_share(hosts, IDLE_DURATION_S)
    rss_mb = [psutil.Process(host.pid).memory_info().rss // 10**6 for host in hosts]
    print(f"idle, {name}, {settling_s:.0f} s later: {core_share:.2%} of a core per host; RSS {rss_mb} MB")


class Benchmark:
    def __init__(self, hosts: list[Host], seeder: Process, film_count: int) -> None:
        self.hosts = hosts
        self.seeder = seeder
        self.film_count = film_count
        self.headers = {"Authorization": f"Bearer {hosts[0].make_token('admin')}"}
        # In the order of their titles.
        self.film_ids: list[str] = []

    def fetch_page(self, host: Host, **parameters: Any) -> list[dict[str, Any]]:
        response = send_request("GET", f"{host.url}/v1/films", headers=self.headers, params=parameters)
        return list(get_json(response)["films"])

    def post_torrents(self, torrents: list[bytes]) -> None:
        def post_torrent(host: Host, torrent: bytes) -> str:
            response = send_request("POST", f"{host.url}/v1/films", headers=self.headers, data=torrent)
            return str(get_json(response)["film_id"])

        start_time = time.monotonic()
        with ThreadPoolExecutor(CLIENT_COUNT) as clients:
            self.film_ids = list(clients.map(post_torrent, cycle(self.hosts), torrents))
        print(f"{len(set(self.film_ids))} films added after {time.monotonic() - start_time:.1f} s")

    def add_films(self, torrents: list[bytes]) -> None:
        def is_page_ready(offset: int) -> bool:
            return all(film["state"] == "ready" for film in self.fetch_page(self.hosts[0], offset=offset))

        start_time = time.monotonic()
        self.post_torrents(torrents)
        for offset in range(0, self.film_count, PAGE_SIZE):
            wait_until(partial(is_page_ready, offset), f"the films at offset {offset} to be ready", INDEXING_TIMEOUT_S)
        cpu_s = [round(get_cpu_s(host)) for host in self.hosts]
        print(f"all ready after {time.monotonic() - start_time:.1f} s; host CPU without the workers {cpu_s} s")
        wait_until(
            lambda: self.count_films("kept") + self.count_films("not_kept") == self.film_count, "the library", 600
        )
        print(f"{self.count_films('kept')} kept and the rest refused after {time.monotonic() - start_time:.1f} s")
        for host in self.hosts:
            names = ("segments", "source", "source-replicas")
            sizes = {
                name: sum(path.stat().st_size for path in host.data_directory.glob(f"{name}/**/*.*")) for name in names
            }
            print(f"  bytes on disk: {sum(sizes.values())} {sizes}")
        print_durations("then to no swarm connection", [measure_duration_s(self.wait_until_disconnected)])

    def count_films(self, state: str) -> int:
        """Return the number of films whose source is in state."""
        pattern = rf'^playhead_library_films{{state="{state}"}} (\S+)$'
        metrics = (send_request("GET", f"{host.url}/metrics", headers=self.headers).text for host in self.hosts)
        return sum(int(float(count)) for text in metrics for count in re.findall(pattern, text, re.MULTILINE))

    def wait_until_disconnected(self) -> None:
        wait_until(lambda: self.seeder.count_connections() == 0, "the seeder to have no connection")

    def measure_lists(self) -> None:
        host = self.hosts[-1]
        offsets = range(0, self.film_count, PAGE_SIZE)
        listed_ids = [film["film_id"] for offset in offsets for film in self.fetch_page(host, offset=offset)]
        assert listed_ids == self.film_ids, "the pages do not list each film once, in the order of titles"
        for name, query in (("page of 100", ""), ("page of 100 with a query", "CLUB film")):
            requests = [partial(self.fetch_page, host, offset=offset, query=query) for offset in offsets]
            start_cpu_s = get_cpu_s(host)
            print_durations(name, map(measure_duration_s, requests * REPEAT_COUNT))
            print(f"  host CPU per page: {1000 * (get_cpu_s(host) - start_cpu_s) / len(offsets) / REPEAT_COUNT:.1f} ms")

        def run_list_command() -> None:
            assert get_output(run_on_host(host, "list")).count(" ready ") == self.film_count

        print_durations("playhead list", (measure_duration_s(run_list_command) for _ in range(REPEAT_COUNT)))

    def measure_browser_pages(self) -> None:
        results = run_scenario(
            "measurements.measureFilmList", self.hosts[-1], self.film_ids[0], film_count=self.film_count
        )
        for name, durations_ms in results.items():
            print_durations(name, (duration_ms / 1000 for duration_ms in durations_ms))

    def measure_start_s(self, host: Host) -> float:
        """Return the time from the start of host, after a crash if it is running, until it lists the last film."""
        host.kill()
        start_time = time.monotonic()
        host.start()
        wait_until(lambda: self.fetch_page(host, offset=self.film_count - 1), "the last film to be listed")
        return time.monotonic() - start_time


def measure_dead_swarms(environment: Environment, benchmark: Benchmark, torrents: list[bytes]) -> None:
    benchmark.seeder.kill()
    benchmark.post_torrents(torrents)
    print_idle_cost("dead swarms", benchmark.hosts)
    durations_s = []
    for seed in range(REPEAT_COUNT):
        swarm = environment.start_swarm(make_synthetic_film(environment.directory / f"{seed}.mkv", seed=seed).path)
        start_time = time.monotonic()
        benchmark.hosts[0].add_film(swarm.torrent_path)
        durations_s.append(time.monotonic() - start_time)
    print_durations("indexing of another film, which has peers", durations_s)


def run_benchmark(
    environment: Environment, host_count: int, film_count: int, has_dead_swarms: bool, quota_bytes: int | None
) -> None:
    config = CONFIG | {"store.quota_bytes": quota_bytes}
    film_directory = environment.directory / "films"
    film_directory.mkdir()
    torrent_paths = write_films(film_directory, film_count)
    seeder_port = find_free_port()
    seeder = environment.start_process(LibtorrentSeeder(torrent_paths[0], seeder_port))
    cluster = environment.start_cluster(host_count, config) if host_count > 1 else None
    hosts = cluster.hosts if cluster else [environment.start_host(config)]
    benchmark = Benchmark(hosts, seeder, film_count)
    print_idle_cost("no films", hosts)
    with run_tracker("udp", seeder_port) as tracker_url:
        torrents = [read_torrent(path, tracker_url) for path in torrent_paths]
        if has_dead_swarms:
            measure_dead_swarms(environment, benchmark, torrents)
            return
        benchmark.add_films(torrents)
        print_idle_cost("after indexing", hosts)
        benchmark.measure_lists()
        benchmark.measure_browser_pages()
        print_durations("restart", map(benchmark.measure_start_s, [hosts[0]] * REPEAT_COUNT))
        print_idle_cost("first host restarted", hosts)
        if cluster:
            new_host = Host(environment.directory, "new-host", cluster.config)
            environment.processes.append(new_host)
            print_durations("catch-up of a new host", [benchmark.measure_start_s(new_host)])
            print_idle_cost("one host joined", [*hosts, new_host])
        print(f"swarm connections at the end: {seeder.count_connections()}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--hosts", type=int, default=3, help="the number of hosts; one host runs without etcd")
    parser.add_argument("--films", type=int, default=10_000, help="the size of the catalogue")
    parser.add_argument("--dead-swarms", action="store_true", help="the films have no peers and stay unindexed")
    parser.add_argument("--quota-bytes", type=int, help="store.quota_bytes of each host, if not the default")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, closing(Environment(Path(directory))) as environment:
        run_benchmark(environment, arguments.hosts, arguments.films, arguments.dead_swarms, arguments.quota_bytes)


if __name__ == "__main__":
    main()
