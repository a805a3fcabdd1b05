"""A removal or release can be undone without the swarm, until its time in the trash ends."""

import json
import os
import pty
import shutil
import subprocess

import pytest

from harness import get_binary, make_synthetic_film, wait_until
from harness.commands import get_output, run_on_host
from harness.disk_faults import list_chunk_files, wait_for_state
from harness.releases import seed_release

CONFIG = {"encoder.simulated_cost": "skip", "cluster.lease_s": 3}


@pytest.fixture
def film(tmp_path):
    return make_synthetic_film(tmp_path / "film.mkv", duration_s=20, size_bytes=1_500_000)


def keep_film(environment, host, film):
    """Return the film's id. Its swarm has ended."""
    swarm = environment.start_swarm(film.path, peers=4, throughput_ratio=400)
    film_id = host.add_film(swarm.torrent_path)
    wait_for_state(host, film_id, "kept")
    swarm.kill()
    return film_id


def list_removed_films(host):
    return json.loads(get_output(run_on_host(host, "list", "--removed", "--json")))


def assert_plays(host, film_id, film):
    wait_for_state(host, film_id, "kept")
    assert host.open_viewing(film_id, 7).fetch_segment(3) == film.compute_reference("360p", 3)


@pytest.mark.parametrize("host_count", [1, 3])
def test_removed_film_is_listed_and_undeleted_without_its_swarm(environment, film, host_count):
    hosts = environment.start_cluster(host_count, CONFIG).hosts if host_count > 1 else [environment.start_host(CONFIG)]
    film_id = keep_film(environment, hosts[0], film)
    get_output(run_on_host(hosts[0], "rename", film_id, "Amélie"))

    get_output(run_on_host(hosts[0], "remove", film_id))
    for host in hosts:
        host.restart()
    (removed,) = wait_until(
        lambda: [f for f in list_removed_films(hosts[-1]) if f["copy_count"] == min(host_count, 2)], "copies"
    )
    assert (removed["film_id"], removed["title"], removed["size_bytes"]) == (film_id, "Amélie", 1_500_000)
    assert removed["expires_at_s"] - removed["removed_at_s"] == pytest.approx(7 * 86_400)
    assert "Amélie" in get_output(run_on_host(hosts[-1], "list", "--removed"))
    get_output(run_on_host(hosts[-1], "undelete", film_id))

    assert_plays(hosts[-1], film_id, film)
    assert hosts[-1].call_api("GET", f"/v1/films/{film_id}")["title"] == "Amélie"
    assert not list_removed_films(hosts[-1])


def test_magnet_link_of_a_removed_film_is_added_from_the_trash_without_its_swarm(environment, film):
    host = environment.start_host(CONFIG)
    with seed_release(environment, "Film", {"Film.mkv": film.path.read_bytes()}) as release:
        film_id = host.call_api("POST", "/v1/films", json={"magnet": release.magnet})["film_id"]
        wait_for_state(host, film_id, "kept")
    release.seeder.kill()

    for command in (["add", release.magnet], ["undelete", film_id]):
        get_output(run_on_host(host, "remove", film_id))
        get_output(run_on_host(host, *command))
        assert_plays(host, film_id, film)


def test_film_that_is_not_its_torrents_largest_file_is_added_from_the_trash(environment, film):
    host = environment.start_host(CONFIG)
    files = {"Film.720p.mkv": film.path.read_bytes(), "Film.1080p.mkv": bytes(2_000_000)}
    with seed_release(environment, "Film", files) as release:
        film_id = host.add_film(release.torrent_path)
        wait_for_state(host, film_id, "kept")
    release.seeder.kill()

    get_output(run_on_host(host, "remove", film_id))
    host.restart()
    host.add_film(release.torrent_path)

    assert_plays(host, film_id, film)


def test_one_directory_of_the_library_brings_a_film_back(environment, film):
    host = environment.start_host(CONFIG)
    film_id = keep_film(environment, host, film)
    wait_until(lambda: list(host.data_directory.glob("source-replicas/*/*/torrent")), "the copy's torrent")

    def delete_directories(*names):
        host.stop()
        for name in names:
            shutil.rmtree(host.data_directory / name)
        host.start()

    delete_directories("catalogue", "torrents", "segments")
    assert_plays(host, film_id, film)

    get_output(run_on_host(host, "remove", film_id))
    delete_directories("torrents")
    get_output(run_on_host(host, "undelete", film_id))
    assert_plays(host, film_id, film)


@pytest.mark.parametrize("commands", [["remove --purge"], ["remove", "remove --purge"], ["release --purge"]])
def test_purge_deletes_the_source_at_once(environment, film, commands):
    host = environment.start_host(CONFIG)
    film_id = keep_film(environment, host, film)

    for command in commands:
        assert list_chunk_files([host])
        get_output(run_on_host(host, *command.split(), film_id))

    host.wait_for_event("source_purged", film=film_id, reason="commanded")
    wait_until(lambda: not list((host.data_directory / "source-replicas").iterdir()), "the copy to go")
    assert not list_removed_films(host)
    if "remove" in commands[0]:
        assert run_on_host(host, "undelete", film_id).returncode == 5


@pytest.mark.skipif("PLAYHEAD_PREVIOUS_BIN_DIR" not in os.environ, reason="it needs the previous release's programs")
def test_purge_that_is_refused_during_an_upgrade_does_not_release_the_film(environment, monkeypatch, film):
    with monkeypatch.context() as patch:
        patch.setenv("PLAYHEAD_BIN_DIR", os.environ["PLAYHEAD_PREVIOUS_BIN_DIR"])
        cluster = environment.start_cluster(2, CONFIG)
    host = cluster.hosts[0]
    film_id = keep_film(environment, host, film)
    host.command[0] = get_binary("playhead")
    host.restart()
    cluster.wait_until_converged()

    assert run_on_host(host, "release", "--purge", film_id).returncode == 3

    # A restart discards the state that the owner has derived before the command.
    for restarted_host in cluster.hosts:
        restarted_host.restart()
    assert wait_for_state(host, film_id, "kept", "not_kept")["state"] == "kept"


def test_trash_of_retiring_hosts_is_counted_and_outlasts_them(environment, film):
    hosts = environment.start_cluster(3, CONFIG).hosts
    film_id = keep_film(environment, hosts[0], film)
    (remaining_host,) = [host for host in hosts if not list_chunk_files([host])]
    get_output(run_on_host(remaining_host, "remove", film_id))
    wait_until(lambda: all(list_removed_films(host) for host in hosts), "the removal to reach every host")

    for host in hosts:
        if host is not remaining_host:
            get_output(run_on_host(remaining_host, "retire", host.address))

    wait_until(lambda: list_removed_films(remaining_host)[0]["copy_count"] == 3, "all copies to be counted")
    for host in hosts:
        if host is not remaining_host:
            host.stop()
    get_output(run_on_host(remaining_host, "undelete", film_id))
    assert_plays(remaining_host, film_id, film)


@pytest.mark.parametrize("commands", [["remove"], ["release", "remove"]])
def test_film_whose_trash_has_given_way_cannot_be_undeleted(environment, film, tmp_path, commands):
    host = environment.start_host(CONFIG | {"store.quota_bytes": 20_000_000, "store.library_fraction": 0.125})
    film_id = keep_film(environment, host, film)
    for command in commands:
        get_output(run_on_host(host, command, film_id))
    keep_film(environment, host, make_synthetic_film(tmp_path / "next.mkv", duration_s=20, size_bytes=1_600_000))
    host.wait_for_event("source_purged", film=film_id, reason="reclaimed")

    result = run_on_host(host, "undelete", film_id)

    assert result.returncode == 5 and "no host has a copy" in result.stderr


def test_trash_expires(environment, film):
    host = environment.start_host(CONFIG | {"store.trash_retention_s": 1})
    film_id = keep_film(environment, host, film)

    get_output(run_on_host(host, "remove", film_id))

    host.wait_for_event("source_purged", film=film_id, reason="expired")
    wait_until(lambda: not list_chunk_files([host]) and not list_removed_films(host), "the film to go")
    result = run_on_host(host, "undelete", film_id)
    assert result.returncode == 5 and "expired" in result.stderr


def test_removal_on_a_terminal_names_the_viewers_and_can_be_declined(environment, film):
    host = environment.start_host(CONFIG)
    film_id = keep_film(environment, host, film)
    token = host.call_api("POST", "/v1/tokens", json={"member": "ada"})["token"]
    headers = {"Authorization": f"Bearer {token}"}
    host.call_api(
        "POST", "/v1/viewings", None, json={"film_id": film_id, "position_s": 0, "rendition": "360p"}, headers=headers
    )
    wait_until(lambda: host.call_api("GET", f"/v1/viewings?query={film_id}")["viewings"], "the viewing to be listed")
    controller, terminal = pty.openpty()
    os.write(controller, b"n\n")

    command = [get_binary("playhead"), "remove", film_id, "--server", host.url]
    environment_variables = os.environ | {"PLAYHEAD_TOKEN": host.make_token("admin")}
    result = subprocess.run(command, stdin=terminal, stderr=terminal, env=environment_variables, check=False)

    os.close(terminal)
    assert result.returncode == 1 and b"watching now: ada" in os.read(controller, 4096)
    os.close(controller)
    assert host.call_api("GET", f"/v1/films/{film_id}")["state"] == "ready"
    assert "watching now: ada" in run_on_host(host, "remove", film_id).stderr
