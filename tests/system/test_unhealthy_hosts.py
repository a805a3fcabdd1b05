"""Hosts whose workers cannot start, whose CPU is starved or whose disk fails."""

import math
import signal
import struct
import sys
from contextlib import suppress

import psutil
import pytest

from harness import Cluster, Environment, Etcd, Process, get_binary, get_error_code, wait_until

RENDITION = "360p"
PROGRESS_MESSAGE_TYPE = 7


def get_sickness(host):
    return next(entry for entry in host.call_api("GET", "/v1/hosts")["hosts"] if entry["host"] == host.address)[
        "sickness"
    ]


def break_workers(host):
    """Return a function that repairs the host."""
    path = host.get_worker_path()
    path.unlink()
    for worker in host.list_encoders():
        worker.send_signal(signal.SIGKILL)
    return lambda: path.symlink_to(get_binary("playhead-worker"))


def crash_workers(host, command):
    """Make each new `playhead-worker <command>` crash in its first job."""
    # A crash before a worker's first message is the host's fault, so the worker first reports a progress of 0.
    message_path = host.get_worker_path().with_name("progress")
    message_path.write_bytes(struct.pack("=IIQc", PROGRESS_MESSAGE_TYPE, 1, 0, b"0"))
    crash = f"head -c 1 <&3 >/dev/null; cat {message_path} >&3; kill -ABRT $$"
    path = host.get_worker_path()
    path.unlink()
    path.write_text(
        f'#!/bin/sh\nif [ "$1" = {command} ]; then {crash}; fi\nexec {get_binary("playhead-worker")} "$@"\n'
    )
    path.chmod(0o755)


def break_disk(host):
    """Make the writes of segments and of the disk check fail. Return a function that repairs the host."""
    paths = [host.data_directory / "segments", host.data_directory / "disk-check"]
    paths[0].mkdir(exist_ok=True)
    paths[0].rename(host.data_directory / "hidden")
    paths[0].touch()
    paths[1].mkdir()

    def repair_disk():
        paths[0].unlink()
        (host.data_directory / "hidden").rename(paths[0])
        paths[1].rmdir()

    return repair_disk


@pytest.mark.parametrize("break_host, cause", [(break_workers, "playhead-worker"), (break_disk, "disk-check")])
def test_work_leaves_a_sick_host_and_returns_after_its_repair(environment, swarm, synthetic_film, break_host, cause):
    etcd = environment.start_process(Etcd(environment.directory, "etcd"))
    cluster = Cluster(etcd, {"cluster.etcd": [etcd.url], "encoder.simulated_cost": "skip"})
    cluster.hosts = [environment.start_installed_host(cluster.config) for _ in range(3)]
    cluster.wait_until_converged()
    film_id = cluster.add_film(swarm.torrent_path)
    owner = next(host for host in cluster.hosts if host.list_events("film_indexed"))
    repair_host = break_host(owner)

    viewing = cluster.hosts[0].open_viewing(film_id, 100)
    assert viewing.fetch_segment(50) == synthetic_film.compute_reference(RENDITION, 50)
    assert cause in wait_until(lambda: get_sickness(owner), "the host to be sick")
    wait_until(lambda: owner.list_events("ownership_ended") or not owner.list_events("ownership_started"), "a handover")
    dispatch_count = len(cluster.list_events("run_dispatched", host=owner.address))
    viewing.seek(400)
    assert viewing.fetch_segment(200) == synthetic_film.compute_reference(RENDITION, 200)
    assert len(cluster.list_events("run_dispatched", host=owner.address)) == dispatch_count

    ownership_count = len(owner.list_events("ownership_started"))
    repair_host()
    wait_until(lambda: get_sickness(owner) is None, "the host to recover")
    wait_until(lambda: len(owner.list_events("ownership_started")) > ownership_count, "the film to return")


def test_starved_cpu_gives_retryable_refusals_and_then_bytes(environment, swarm, synthetic_film):
    host = environment.start_host({"encoder.hang_timeout_s": 1})
    film_id = host.add_film(swarm.torrent_path)
    core = psutil.Process().cpu_affinity()[:1]
    # The workers inherit the affinity of the main thread, and their nice value gives them less than the busy processes.
    for process in [psutil.Process(host.pid), *host.list_encoders()]:
        process.cpu_affinity(core)
    command = ["taskset", "-c", str(core[0]), sys.executable, "-c", "while True: pass"]
    load = [environment.start_process(Process(command, environment.directory / "load.log")) for _ in range(12)]

    viewing = host.open_viewing(film_id, rendition="1080p")

    def has_failed_repeatedly():
        response = viewing.request_segment(0)
        assert response.status_code == 503, response.text
        return get_error_code(response) == "encoder_failed" and len(host.list_events("job_failed")) > 3

    wait_until(has_failed_repeatedly, "four failed jobs")
    assert "no progress" in host.wait_for_event("host_sick")["cause"]["message"]
    for process in load:
        process.kill()
    # Other programs may keep that one core too busy for the host's check.
    psutil.Process(host.pid).cpu_affinity(psutil.Process().cpu_affinity())
    viewing.send_statement()
    assert viewing.fetch_segment(0) == synthetic_film.compute_reference("1080p", 0)
    host.wait_for_event("host_recovered")


def test_film_that_crashes_three_workers_of_a_healthy_host_is_damaged_until_it_is_added_again(environment, swarm):
    host = environment.start_installed_host({})
    crash_workers(host, "index")

    film_id = host.post_torrent(swarm.torrent_path)
    assert host.wait_until_indexed(film_id)["state"] == "failed"
    assert "workers failed 3 times" in host.list_events("indexing_failed")[0]["reason"]
    assert get_sickness(host) is None

    host.get_worker_path().unlink()
    host.get_worker_path().symlink_to(get_binary("playhead-worker"))
    assert host.add_film(swarm.torrent_path) == film_id


def start_two_installed_hosts(environment: Environment) -> Cluster:
    etcd = environment.start_process(Etcd(environment.directory, "etcd"))
    cluster = Cluster(etcd, {"cluster.etcd": [etcd.url], "encoder.backend": "x264"})
    cluster.hosts = [environment.start_installed_host(cluster.config) for _ in range(2)]
    cluster.wait_until_converged()
    return cluster


def test_indexer_crashes_on_one_of_two_hosts_fail_no_film(environment, sample_film):
    cluster = start_two_installed_hosts(environment)
    torrent_path = environment.start_swarm(sample_film.path, throughput_ratio=1000).torrent_path
    for host in cluster.hosts:
        crash_workers(host, "index")
    film_id = cluster.hosts[0].post_torrent(torrent_path)
    for host in cluster.hosts:
        host.wait_until_indexed(film_id)
    # The owner gives the film to the other host before it fails itself.
    other_host, owner = sorted(
        cluster.hosts,
        key=lambda host: min((event["time"] for event in host.list_events("indexing_failed")), default=math.inf),
    )
    other_host.get_worker_path().unlink()
    other_host.get_worker_path().symlink_to(get_binary("playhead-worker"))

    assert owner.wait_until_indexed(owner.post_torrent(torrent_path))["state"] == "ready"
    assert other_host.list_events("film_indexed") and not owner.list_events("film_indexed")


@pytest.mark.parametrize("faulty_count", [1, 2])
def test_remux_crashes_mark_a_segment_as_damaged_only_if_two_hosts_have_them(environment, sample_film, faulty_count):
    cluster = start_two_installed_hosts(environment)
    film_id = cluster.add_film(environment.start_swarm(sample_film.path, throughput_ratio=1000).torrent_path)
    hosts = sorted(cluster.hosts, key=lambda host: not host.list_events("film_indexed"))
    for host in hosts[:faulty_count]:
        crash_workers(host, "remux")
        for worker in host.list_children():
            with suppress(psutil.NoSuchProcess):
                worker.kill()

    viewing = hosts[0].open_viewing(film_id, rendition="source")
    for rendition in ("source", "audio-0"):
        wait_until(lambda: viewing.request_segment(0, rendition).status_code != 503, "a final reply")
        response = viewing.request_segment(0, rendition)
        if faulty_count == 1:
            assert response.content == sample_film.compute_reference(rendition, 0)
        else:
            assert response.json()["error"] == "source_damaged"
