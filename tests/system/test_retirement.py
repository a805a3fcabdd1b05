"""Retired hosts leave nothing behind on their disks, and stopped hosts are not retired."""

import shutil
from concurrent.futures import ThreadPoolExecutor

from harness import make_synthetic_film, send_request, wait_until
from harness.commands import get_output, run_on_host
from harness.disk_faults import wait_for_state

CONFIG = {"encoder.simulated_cost": "skip", "cluster.lease_s": 3}
POSTER = b"\x89PNG\r\n\x1a\n" + bytes(100)


def upload_film(host, path):
    film = make_synthetic_film(path, duration_s=10, size_bytes=500_000)
    return get_output(run_on_host(host, "add", film.path)).split()[0]


def test_hosts_that_retire_together_leave_every_film_torrent_and_poster(environment, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    cluster = environment.start_cluster(2, CONFIG)
    old_hosts = list(cluster.hosts)
    film_id = upload_film(old_hosts[0], tmp_path / "film.mkv")
    (tmp_path / "poster.png").write_bytes(POSTER)
    get_output(run_on_host(old_hosts[0], "edit", film_id, "--poster", tmp_path / "poster.png"))
    old_hosts[0].open_viewing(film_id).fetch_segment(0)
    get_output(run_on_host(old_hosts[0], "remove", film_id))
    cluster.hosts += [environment.start_host(cluster.config) for _ in range(2)]
    cluster.wait_until_converged()
    successor = cluster.hosts[-1]

    def retire_host(host):
        get_output(run_on_host(successor, "retire", host.address))
        host.stop()
        shutil.rmtree(host.data_directory)

    with ThreadPoolExecutor() as pool:
        list(pool.map(retire_host, old_hosts))

    assert all(list(host.data_directory.glob("torrents/*")) for host in cluster.hosts[2:])
    get_output(run_on_host(successor, "undelete", film_id))
    assert wait_for_state(successor, film_id, "kept")["copy_count"] == 2
    successor.wait_until_indexed(film_id)
    assert successor.send_request("GET", f"/v1/films/{film_id}/poster").content == POSTER
    assert not cluster.list_events("unknown_data_not_handed_over")


def test_one_of_the_last_two_hosts_refuses_to_retire(environment):
    cluster = environment.start_cluster(2, CONFIG)
    hosts = cluster.hosts
    # Neither host can learn of the other's retirement through etcd.
    cluster.etcd.kill()

    for host in hosts:
        host.send_request("POST", f"/v1/hosts/{host.address}/retire")

    assert [send_request("GET", f"{host.url}/healthz").ok for host in hosts] == [False, True]


def test_stopped_host_is_reported_and_still_counts(environment, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    survivor, stopped = environment.start_cluster(2, CONFIG).hosts
    film_id = upload_film(survivor, tmp_path / "film.mkv")

    stopped.stop()

    wait_until(lambda: f"host_lost {stopped.address}" in run_on_host(survivor, "status").stderr, "the problem")
    assert wait_for_state(survivor, film_id, "kept", "degraded")["state"] == "degraded"
    get_output(run_on_host(survivor, "status", "--forget", stopped.address))
    assert wait_for_state(survivor, film_id, "kept")["copy_count"] == 1
