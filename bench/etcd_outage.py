"""Measures an authenticated etcd's CPU time, and a fleet's recovery after that etcd has been killed for a minute.

etcd has its default bcrypt cost and simple tokens, which it forgets when it restarts. Real hosts form one fleet, and
`etcd-load` adds the requests of the other hosts.
Run it after `cmake --build build -t programs etcd-load`: PYTHONPATH=tests/system /usr/bin/python3 bench/etcd_outage.py
"""

import argparse
import itertools
import re
import tempfile
import time
from contextlib import closing
from functools import partial
from pathlib import Path

import psutil

from harness import Cluster, Environment, Etcd, Host, send_request, wait_until
from harness.etcd_proxy import enable_etcd_authentication
from harness.process import Process, format_options, get_binary

TIMEOUT_S = 900
OUTAGE_DURATION_S = 60
STEADY_DURATION_S = 30


def get_cpu_s(process: Process) -> float:
    return float(sum(psutil.Process(process.pid).cpu_times()[:2]))


def count_logins(etcd: Etcd) -> int:
    metrics = send_request("GET", f"{etcd.url}/metrics").text
    counts = re.findall(r'^grpc_server_started_total\{grpc_method="Authenticate".*\} (\S+)$', metrics, re.MULTILINE)
    return int(sum(map(float, counts)))


def count_connected_clients(load: Process) -> int:
    return int((load.read_log().split() or ["0"])[-1])


def is_connected(host: Host) -> bool:
    return len(host.list_events("etcd_connected")) > len(host.list_events("etcd_unavailable"))


def has_title(host: Host, film_id: str, title: str) -> bool:
    return bool(host.send_request("GET", f"/v1/films/{film_id}").json().get("title") == title)


def run_benchmark(environment: Environment, arguments: argparse.Namespace) -> None:
    titles = (f"Title {number}" for number in itertools.count())

    def are_clients_connected() -> bool:
        return bool(count_connected_clients(load) == client_count)

    def rename_film() -> str:
        title = next(titles)
        cluster.hosts[0].call_api("PATCH", f"/v1/films/{film_id}", json={"title": title})
        return title

    def wait_until_converged() -> None:
        wait_until(are_clients_connected, "every client to connect", TIMEOUT_S)
        title = rename_film()
        for host in cluster.hosts:
            wait_until(partial(is_connected, host), "the host to connect", TIMEOUT_S)
            wait_until(partial(has_title, host, film_id, title), "the title", TIMEOUT_S)
        cluster.wait_until_converged()

    etcd = Etcd(environment.directory, "etcd")
    if arguments.etcd_cores:
        etcd.command[:0] = ["taskset", "-c", arguments.etcd_cores]
    password_file = environment.directory / "password"
    password_file.write_text("host-password")
    config = {"cluster.etcd": [etcd.url], "cluster.etcd_user": "playhead", "cluster.etcd_password_file": password_file}
    cluster = Cluster(environment.start_process(etcd), config | {"log_level": "info"})
    enable_etcd_authentication(["etcdctl", "--endpoints", etcd.url])
    cluster.hosts = [environment.start_host(cluster.config) for _ in range(arguments.processes)]
    film_id = cluster.hosts[0].call_api("POST", "/v1/films", json={"magnet": f"magnet:?xt=urn:btih:{1:040x}"})[
        "film_id"
    ]
    client_count = arguments.hosts - arguments.processes
    options = {"endpoint": etcd.url, "user": "playhead", "password_file": password_file, "host_count": client_count}
    command = [
        str(get_binary("../bench/etcd-load")),
        *format_options(options),
        *["--own-logins"] * arguments.own_logins,
    ]
    load = environment.start_process(Process(command, environment.directory / "etcd-load.log"))
    wait_until_converged()

    for _ in range(arguments.repeats):
        start_time, start_cpu_s = time.monotonic(), get_cpu_s(etcd)
        for _ in range(STEADY_DURATION_S):
            rename_film()
            time.sleep(1)
        print(f"steady: etcd uses {(get_cpu_s(etcd) - start_cpu_s) / (time.monotonic() - start_time):.2f} cores")
        loss_count = len(cluster.list_events("host_lost"))
        etcd.kill()
        time.sleep(OUTAGE_DURATION_S)
        start_time = time.monotonic()
        etcd.spawn()
        wait_until_converged()
        loss_count = len(cluster.list_events("host_lost")) - loss_count
        print(
            f"recovery: {time.monotonic() - start_time:.1f} s, {count_logins(etcd)} logins, "
            f"{get_cpu_s(etcd):.1f} CPU s of etcd, {loss_count} host_lost events",
            flush=True,
        )
    processes = [psutil.Process(host.pid) for host in cluster.hosts]
    print(f"a host has at most {max(process.num_threads() for process in processes)} threads")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--hosts", type=int, default=3000, help="the number of etcd's clients")
    parser.add_argument("--processes", type=int, default=20, help="how many of them are real hosts")
    parser.add_argument("--repeats", type=int, default=3, help="the number of outages")
    parser.add_argument("--etcd-cores", help="the CPU list to which etcd is pinned")
    parser.add_argument("--own-logins", action="store_true", help="the clients of etcd-load share no tokens")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, closing(Environment(Path(directory))) as environment:
        run_benchmark(environment, arguments)


if __name__ == "__main__":
    main()
