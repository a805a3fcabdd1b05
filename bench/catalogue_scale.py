"""Measures the catalogue alone at its full size: conversion, starts, memory, listings, and etcd's refill.

It fills etcd with released films in the format of earlier releases, so it also runs with their programs.
Run it after `make build`: PYTHONPATH=tests/system /usr/bin/python3 bench/catalogue_scale.py
"""

import argparse
import base64
import hashlib
import json
import shutil
import statistics
import tempfile
import time
from collections.abc import Callable
from contextlib import closing
from functools import partial
from pathlib import Path

import psutil

from harness import Environment, Host, get_json, make_synthetic_film, send_request, wait_until
from harness.cluster import Cluster
from harness.commands import get_output, run_on_host
from harness.process import Json

KEY_PREFIX = "/playhead/v1/"
FILMS_PER_TRANSACTION = 50
LISTING_COUNT = 30
TIMEOUT_S = 900


def encode(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


def count_keys(cluster: Cluster, directory: str) -> int:
    keys = {"key": encode(f"{KEY_PREFIX}{directory}/"), "range_end": encode(f"{KEY_PREFIX}{directory}0")}
    reply = get_json(send_request("POST", f"{cluster.etcd.url}/v3/kv/range", json=keys | {"count_only": True}))
    return int(reply.get("count", 0))


def make_record(environment: Environment) -> Json:
    host = environment.start_host()
    host.add_film(environment.start_swarm(make_synthetic_film(environment.directory / "film.mkv").path).torrent_path)
    record: Json = json.loads(get_output(run_on_host(host, "catalogue", "export")))["record"]
    host.stop()
    return record | {"keep": False, "was_kept": False}


def fill_etcd(cluster: Cluster, record: Json, film_count: int, make_title: Callable[[int], str] = str) -> None:
    for first_index in range(0, film_count, FILMS_PER_TRANSACTION):
        values = {}
        for index in range(first_index, min(first_index + FILMS_PER_TRANSACTION, film_count)):
            film_id = hashlib.sha1(str(index).encode()).hexdigest()
            header = {"file_index": None, "film": film_id, "magnet": f"magnet:?xt=urn:btih:{film_id}"}
            torrent = json.dumps(header, separators=(",", ":")) + "\n"
            digest = hashlib.sha256(torrent.encode()).hexdigest()[:32]
            entry = {"torrent_digest": digest, "is_local": False, "version": record["addition_version"]}
            values[f"torrents/{digest}/0"] = torrent
            values[f"films/{film_id}"] = json.dumps(
                entry | {"record": record | {"id": film_id, "title": make_title(index)}}
            )
        puts = [{"request_put": {"key": encode(KEY_PREFIX + key), "value": encode(values[key])}} for key in values]
        get_json(send_request("POST", f"{cluster.etcd.url}/v3/kv/txn", json={"success": puts}))


def measure(name: str, hosts: list[Host], action: Callable[[], object]) -> None:
    def get_cpu_s() -> float:
        return float(sum(sum(psutil.Process(host.pid).cpu_times()[:2]) for host in hosts if host.is_running()))

    start_time, start_cpu_s = time.monotonic(), get_cpu_s()
    action()
    rss_mb = max(psutil.Process(host.pid).memory_info().rss for host in hosts) // 10**6
    cpu_s = (get_cpu_s() - start_cpu_s) / len(hosts)
    print(f"{name}: {time.monotonic() - start_time:.1f} s, {cpu_s:.1f} CPU s per host, RSS {rss_mb} MB", flush=True)


def measure_listings(host: Host, film_count: int) -> None:
    for query in ("", f"offset={film_count - 100}", "query=1", "limit=1000"):
        durations_ms = []
        for _ in range(LISTING_COUNT):
            start_time = time.monotonic()
            host.send_request("GET", f"/v1/films?{query}", "viewer").raise_for_status()
            durations_ms.append(1000 * (time.monotonic() - start_time))
        print(f"/v1/films?{query}: {statistics.median(durations_ms):.0f} / {max(durations_ms):.0f} ms", flush=True)


def run_benchmark(environment: Environment, host_count: int, film_count: int) -> None:
    def start_hosts(hosts: list[Host]) -> None:
        for host in hosts:
            host.spawn()
        for host in hosts:
            wait_until(host.is_ready, "the host to be ready", TIMEOUT_S)
            wait_until(partial(has_every_film, host), "every film to be listed", TIMEOUT_S)

    def has_every_film(host: Host) -> bool:
        return bool(host.send_request("GET", "/v1/films?limit=0").json().get("total_count") == film_count)

    def has_every_entry() -> bool:
        time.sleep(1)
        return count_keys(cluster, "catalogue") > film_count

    def wait_for_entries() -> None:
        wait_until(has_every_entry, "every entry to be in etcd", TIMEOUT_S)

    record = make_record(environment)
    cluster = environment.start_cluster(host_count, {"log_level": "info"})
    hosts, converts = cluster.hosts, count_keys(cluster, "catalogue") > 0
    for host in hosts:
        host.stop()
    fill_etcd(cluster, record, film_count)
    measure("start with empty disks", hosts, lambda: start_hosts(hosts))
    if converts:
        measure("rest of the conversion", hosts, wait_for_entries)
    measure("the next minute", hosts, lambda: time.sleep(60))
    for _ in range(3):
        hosts[0].stop()
        measure("restart", hosts[:1], lambda: start_hosts(hosts[:1]))
    measure("listings", hosts[:1], lambda: measure_listings(hosts[0], film_count))
    measure("the next minute", hosts[:1], lambda: time.sleep(65))
    if converts:
        cluster.etcd.kill()
        shutil.rmtree(cluster.etcd.data_directory)
        cluster.etcd.start()
        measure("write-back to an empty etcd", hosts, wait_for_entries)
    size = sum(path.stat().st_size for path in hosts[1].data_directory.glob("catalogue/films-*"))
    print(f"{size // film_count} bytes per entry on disk")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--hosts", type=int, default=3, help="the number of hosts, at least 2")
    parser.add_argument("--films", type=int, default=20_000, help="the size of the catalogue")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, closing(Environment(Path(directory))) as environment:
        run_benchmark(environment, arguments.hosts, arguments.films)


if __name__ == "__main__":
    main()
