"""What a large import costs a fleet."""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import psutil
import pytest

from harness import wait_until

IMPORT_DURATION_S = 30
MALLOC_TRIM_INTERVAL_S = 60


@contextmanager
def limit_cpu(hosts):
    """Leave each host about a 150th of one core, as in a fleet of that size."""
    cores = {max(os.sched_getaffinity(0))}
    competitors = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(2)]
    try:
        for competitor in competitors:
            os.sched_setaffinity(competitor.pid, cores)
        for thread_id in (int(name) for host in hosts for name in os.listdir(f"/proc/{host.pid}/task")):
            os.sched_setaffinity(thread_id, cores)
            os.setpriority(os.PRIO_PROCESS, thread_id, 19)
        yield
    finally:
        for competitor in competitors:
            competitor.kill()
            competitor.wait()


def test_import_costs_no_host_its_lease(environment):
    cluster = environment.start_cluster(12, {"encoder.prestart_workers": False, "cluster.lease_s": 3})
    for host in cluster.hosts:
        host.call_api("GET", "/v1/films")

    def add_film(number):
        if time.monotonic() < deadline:
            magnet = f"magnet:?xt=urn:btih:{number:040x}"
            cluster.hosts[number % len(cluster.hosts)].send_request("POST", "/v1/films", json={"magnet": magnet})

    with ThreadPoolExecutor(16) as clients, limit_cpu(cluster.hosts):
        deadline = time.monotonic() + IMPORT_DURATION_S
        clients.map(add_film, range(1, 1001))
        with suppress(TimeoutError):
            wait_until(lambda: cluster.list_events("host_lost"), "the loss of a host", IMPORT_DURATION_S)
        deadline = 0

    assert not cluster.list_events("host_lost")


@pytest.mark.xfail(raises=AssertionError, reason="the heap does not shrink to its size after a restart")
def test_import_leaves_no_more_memory_in_use_than_a_restart(environment):
    film_count = 1000
    (host,) = environment.start_cluster(1, {"encoder.prestart_workers": False}).hosts

    def measure_private_bytes():
        time.sleep(MALLOC_TRIM_INTERVAL_S + 1)
        memory = psutil.Process(host.pid).memory_info()
        return memory.rss - memory.shared

    for number in range(1, film_count + 1):
        host.call_api("POST", "/v1/films", json={"magnet": f"magnet:?xt=urn:btih:{number:040x}"})
    bytes_after_import = measure_private_bytes()
    host.restart()

    assert bytes_after_import - measure_private_bytes() < 1000 * film_count
