"""Measure what many revocations cost a viewer and a restart, and how soon a new one takes effect on every host.

Run it after `make build`: PYTHONPATH=tests/system /usr/bin/python3 bench/revocations.py
"""

import argparse
import base64
import json
import secrets
import shutil
import statistics
import time
from contextlib import ExitStack, closing
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil
import requests

from harness import Cluster, Environment, make_synthetic_film, send_request, wait_until

RENDITION = "720p"
# etcd's default limit.
TRANSACTION_SIZE = 128


def write_revocations(cluster: Cluster, count: int) -> None:
    """Write revoked links straight to etcd, and wait until every host has them."""

    def make_put() -> dict[str, object]:
        key = f"{int(time.time()) + 86400:012}-{secrets.token_urlsafe(12)}"
        pair = {
            "key": f"/playhead/v1/revocations/{key}",
            "value": json.dumps({"key": key, "member": "", "revoked_at_s": 0}),
        }
        return {"request_put": {name: base64.b64encode(text.encode()).decode() for name, text in pair.items()}}

    for begin in range(0, count, TRANSACTION_SIZE):
        puts = [make_put() for _ in range(min(TRANSACTION_SIZE, count - begin))]
        send_request("POST", f"{cluster.etcd.url}/v3/kv/txn", json={"success": puts}).raise_for_status()
    for host in cluster.hosts:
        wait_until(lambda: int(host.call_api("GET", "/v1/revocations")["link_count"]) == count, "the revocations", 300)


def format_percentiles(durations_s: list[float]) -> str:
    cuts = statistics.quantiles(durations_s, n=100)
    return f"p50 {1000 * cuts[49]:.2f} ms, p99 {1000 * cuts[98]:.2f} ms ({len(durations_s)} samples)"


def measure_request(session: requests.Session, url: str) -> float:
    start_time = time.monotonic()
    session.get(url, timeout=20).raise_for_status()
    return time.monotonic() - start_time


def measure_propagation(cluster: Cluster, session: requests.Session, admin_token: str) -> float:
    """Return the time from the start of a revocation until every host refuses the member."""
    body, url = {"member": secrets.token_hex(8)}, cluster.hosts[0].url
    admin_headers = {"Authorization": f"Bearer {admin_token}"}
    token = session.post(f"{url}/v1/tokens", json=body, headers=admin_headers).json()["token"]
    start_time = time.monotonic()
    session.post(f"{url}/v1/revocations", json=body, headers=admin_headers).raise_for_status()
    for host in cluster.hosts:
        while session.get(f"{host.url}/v1/servers", headers={"Authorization": f"Bearer {token}"}).status_code != 401:
            time.sleep(0.002)
    return time.monotonic() - start_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--revocation-count", type=int, default=100_000, help="compared with a fleet that has none")
    parser.add_argument("--host-count", type=int, default=3, help="in each fleet")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        environment = stack.enter_context(closing(Environment(Path(stack.enter_context(TemporaryDirectory())))))
        session = stack.enter_context(requests.Session())
        session.trust_env = False
        swarm = environment.start_swarm(make_synthetic_film(environment.directory / "film.mkv").path)
        config = {"log_level": "info", "encoder.simulated_cost": "skip", "encoder.simulated_byte_divisor": 20}
        clusters = {
            count: environment.start_cluster(arguments.host_count, config) for count in (0, arguments.revocation_count)
        }
        urls = {}
        for count, cluster in clusters.items():
            write_revocations(cluster, count)
            body = {"film_id": cluster.add_film(swarm.torrent_path), "rendition": RENDITION, "plain": True}
            urls[
                count
            ] = f"{cluster.hosts[0].call_api('POST', '/v1/viewings', json=body)['base_urls'][0]}/{RENDITION}/0.m4s"
            measure_request(session, urls[count])
        rounds = [[measure_request(session, url) for url in urls.values()] for _ in range(3000)]
        for (count, cluster), waits_s in zip(clusters.items(), zip(*rounds)):
            host = cluster.hosts[-1]
            admin_token = host.make_token("admin")
            delays_s = [measure_propagation(cluster, session, admin_token) for _ in range(300)]
            print(f"{count} revocations:\n  saved segment: {format_percentiles(list(waits_s))}")
            print(f"  in effect on every host: {format_percentiles(delays_s)}")
            print(f"  RSS {psutil.Process(host.pid).memory_info().rss / 1e6:.0f} MB")
            for has_disk in (True, False):
                host.kill()
                if not has_disk:
                    shutil.rmtree(host.data_directory)
                start_time = time.monotonic()
                host.start()
                print(
                    f"  ready after {time.monotonic() - start_time:.2f} s with {'its' if has_disk else 'an empty'} disk"
                )


if __name__ == "__main__":
    main()
