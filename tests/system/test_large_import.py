"""What a large import costs a fleet."""

import ctypes
import os
import platform
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import psutil
import pytest

from harness import wait_until

LEASE_S = 5
MALLOC_TRIM_INTERVAL_S = 60
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
EPOLL_WAIT_NUMBERS = {"x86_64": {"232", "281"}, "aarch64": {"22"}}


def call_ptrace(request, thread_id):
    if ctypes.CDLL(None, use_errno=True).ptrace(request, thread_id, None, None) != 0:
        raise OSError(ctypes.get_errno(), f"ptrace request {request} for thread {thread_id} failed")


@contextmanager
def suspend_event_loop(host):
    """Stop only the main thread, as a backlog of work does. It waits for events then, so it holds no lock."""

    def try_to_suspend():
        call_ptrace(PTRACE_SEIZE, host.pid)
        call_ptrace(PTRACE_INTERRUPT, host.pid)
        os.waitpid(host.pid, 0)
        if Path(f"/proc/{host.pid}/syscall").read_text().split()[0] in EPOLL_WAIT_NUMBERS[platform.machine()]:
            return True
        call_ptrace(PTRACE_DETACH, host.pid)
        return False

    wait_until(try_to_suspend, "the event loop to be suspended")
    try:
        yield
    finally:
        call_ptrace(PTRACE_DETACH, host.pid)


def add_magnet(host, number):
    return host.call_api("POST", "/v1/films", json={"magnet": f"magnet:?xt=urn:btih:{number:040x}"})


def test_import_costs_no_host_its_lease(environment):
    cluster = environment.start_cluster(4, {"encoder.prestart_workers": False, "cluster.lease_s": LEASE_S})
    observer, *late_hosts = cluster.hosts
    film_count = 200

    with ThreadPoolExecutor(16) as clients:
        additions = clients.map(lambda number: add_magnet(observer, number), range(1, film_count + 1))
        with ExitStack() as suspensions:
            for host in late_hosts:
                suspensions.enter_context(suspend_event_loop(host))
            time.sleep(2.5 * LEASE_S)
        list(additions)

    for host in cluster.hosts:
        wait_until(lambda: host.call_api("GET", "/v1/films")["total_count"] == film_count, "every film to be listed")
    assert not cluster.list_events("host_lost")
    assert all(event["removed_count"] == 0 for event in cluster.list_events("hosts_changed"))


@pytest.mark.xfail(raises=AssertionError, reason="the heap does not shrink to its size after a restart")
def test_import_leaves_no_more_memory_in_use_than_a_restart(environment):
    film_count = 1000
    (host,) = environment.start_cluster(1, {"encoder.prestart_workers": False}).hosts

    def measure_private_bytes():
        time.sleep(MALLOC_TRIM_INTERVAL_S + 1)
        memory = psutil.Process(host.pid).memory_info()
        return memory.rss - memory.shared

    for number in range(1, film_count + 1):
        add_magnet(host, number)
    bytes_after_import = measure_private_bytes()
    host.restart()

    assert bytes_after_import - measure_private_bytes() < 1000 * film_count
