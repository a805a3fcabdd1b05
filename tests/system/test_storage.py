"""Saved segments under damage, a quota and a full disk."""

import subprocess
from pathlib import Path

import pytest

from harness import Host, get_error_code, wait_until

RENDITION = "360p"


def find_segment_files(hosts, index):
    files = [path for host in hosts for path in host.list_segment_files()]
    return [path for path in files if path.parts[-2:] == (RENDITION, f"{index}.seg")]


def flip_last_byte(path):
    content = bytearray(path.read_bytes())
    content[-1] ^= 1
    path.write_bytes(content)


def test_damaged_segment_is_made_again(host, film_id, synthetic_film):
    host.open_viewing(film_id).fetch_segment(0)
    host.stop()
    (path,) = find_segment_files([host], 0)
    intact_content = path.read_bytes()
    flip_last_byte(path)
    host.start()

    assert host.open_viewing(film_id).fetch_segment(0) == synthetic_film.compute_reference(RENDITION, 0)
    assert len(host.list_events("segment_removed", reason="checksum", index=0)) == 1
    assert path.read_bytes() == intact_content


def test_segment_damaged_during_a_viewing_is_made_again(environment, swarm, synthetic_film):
    host = environment.start_host({"cluster.cache_bytes": 0})
    viewing = host.open_viewing(host.add_film(swarm.torrent_path))
    viewing.fetch_segment(3)
    (path,) = find_segment_files([host], 1)
    flip_last_byte(path)

    assert viewing.fetch_segment(1) == synthetic_film.compute_reference(RENDITION, 1)
    assert host.list_events("segment_removed", reason="checksum", index=1)


def test_damaged_copy_is_repaired_from_the_other_replica(environment, swarm, synthetic_film):
    cluster = environment.start_cluster(2, {"cluster.cache_bytes": 0})
    viewing = cluster.hosts[0].open_viewing(cluster.add_film(swarm.torrent_path))
    for host in cluster.hosts:
        host.wait_for_event("segment_saved", rendition=RENDITION, index=0)
    (path,) = find_segment_files([cluster.find_host(viewing.base_url)], 0)
    intact_content = path.read_bytes()
    flip_last_byte(path)

    assert viewing.fetch_segment(0) == synthetic_film.compute_reference(RENDITION, 0)
    wait_until(path.exists, "the repaired copy")
    assert path.read_bytes() == intact_content
    assert len(cluster.list_events("segment_encoded", index=0)) == 1


def test_quota_evicts_what_no_playhead_needs(environment, swarm, synthetic_film):
    quota_bytes = 50_000_000
    host = environment.start_host({"store.quota_bytes": quota_bytes, "encoder.simulated_cost": "skip"})
    film_id = host.add_film(swarm.torrent_path)
    paused_viewing = host.open_viewing(film_id)
    paused_viewing.fetch_segment(0)
    viewing = host.open_viewing(film_id, 200, "720p")
    for index in range(100, 200, 5):
        paused_viewing.send_statement(state="paused")
        viewing.seek(2 * index + 1)
        assert viewing.fetch_segment(index + 4) == synthetic_film.compute_reference("720p", index + 4)
    host.kill()

    assert host.list_events("segment_removed", reason="evicted", rendition="720p", index=104)
    assert find_segment_files([host], 0) and find_segment_files([host], -1)
    files = host.list_segment_files() + list((host.data_directory / "source").glob("*/*"))
    assert sum(path.stat().st_size for path in files) <= quota_bytes * 1.01


def test_full_disk_gives_retryable_refusals_and_loses_nothing(environment, swarm, synthetic_film):
    unshare = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*unshare, "mount", "-t", "tmpfs", "tmpfs", environment.directory]).returncode != 0:
        pytest.skip("mounting a small file system requires user namespaces")
    host = Host(environment.directory, "host", {})
    host.data_directory.mkdir()
    mount_and_run = 'mount -t tmpfs -o size=64m tmpfs "$0" && exec "$@"'
    host.command = [*unshare, "sh", "-c", mount_and_run, host.data_directory, *host.command]
    environment.start_process(host)
    viewing = host.open_viewing(host.add_film(swarm.torrent_path))
    first_segment = viewing.fetch_segment(0)

    filler_path = Path(f"/proc/{host.pid}/root{host.data_directory}/filler")
    with pytest.raises(OSError, match="No space left"):
        filler_path.write_bytes(bytes(64 * 2**20))
    viewing.seek(400)
    wait_until(lambda: get_error_code(viewing.request_segment(200)) == "disk_full", "a disk_full refusal", 40)
    assert viewing.request_segment(200).status_code == 503
    assert viewing.request_segment(0).content == first_segment

    filler_path.unlink()
    assert viewing.fetch_segment(200) == synthetic_film.compute_reference(RENDITION, 200)
    assert not host.list_events("segment_removed")
