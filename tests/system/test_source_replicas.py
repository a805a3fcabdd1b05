"""The fleet downloads each film's source unasked, and plays from it without the swarm."""

import time

import pytest

from harness import make_synthetic_film, wait_until
from harness.commands import get_output, run_on_host, run_playhead

CONFIG = {"source.keep": None, "source.bytes_per_second": 50_000_000, "encoder.simulated_cost": "skip"}
CHUNK_COUNT = 29


def list_chunk_files(hosts):
    return [path for host in hosts for path in (host.data_directory / "source-replicas").rglob("*.seg")]


def wait_for_replicas(hosts, replica_count):
    def has_replicas():
        return sorted(int(path.stem) for path in list_chunk_files(hosts)) == sorted(
            [*range(CHUNK_COUNT)] * replica_count
        )

    wait_until(has_replicas, f"{replica_count} replicas of each chunk")


def assert_plays_anywhere(host, film_id, film, first_index):
    for number, rendition in enumerate(["1080p", "720p", "480p", "360p", "source"]):
        index = first_index + 60 * number
        viewing = host.open_viewing(film_id, 2 * index + 1, rendition)
        assert viewing.fetch_segment(index) == film.compute_reference(rendition, index)
        viewing.close()


@pytest.fixture
def fast_swarm(environment, synthetic_film):
    return environment.start_swarm(synthetic_film.path, throughput_ratio=400)


def test_film_plays_after_its_swarm_and_any_host_have_gone(environment, fast_swarm, synthetic_film):
    cluster = environment.start_cluster(4, CONFIG | {"cluster.lease_s": 3})
    film_id = cluster.add_film(fast_swarm.torrent_path)
    wait_for_replicas(cluster.hosts, 2)
    fast_swarm.kill()
    owner = next(host for host in cluster.hosts if host.list_events("film_indexed"))

    owner.kill()
    assert_plays_anywhere(cluster.list_running_hosts()[0], film_id, synthetic_film, 10)

    # Repair restores two replicas, so the loss of another host loses nothing either.
    wait_for_replicas(cluster.list_running_hosts(), 2)
    next(host for host in cluster.list_running_hosts() if list_chunk_files([host])).kill()
    assert_plays_anywhere(cluster.list_running_hosts()[0], film_id, synthetic_film, 40)

    get_output(run_on_host(cluster.list_running_hosts()[0], "remove", film_id))
    wait_until(lambda: not list_chunk_files(cluster.list_running_hosts()), "the chunks to be removed")


def test_single_host_keeps_one_copy_and_fetches_a_damaged_chunk_again(environment, fast_swarm, synthetic_film):
    host = environment.start_host(CONFIG)
    film_id = host.add_film(fast_swarm.torrent_path)
    host.wait_for_event("source_replicated")
    wait_until(lambda: not list(host.data_directory.glob("source/*/*")), "the pieces to be removed")
    host.stop()
    path = next(path for path in list_chunk_files([host]) if path.stem == "14")
    intact_content = path.read_bytes()
    path.write_bytes(intact_content[:-1] + bytes([intact_content[-1] ^ 1]))
    assert str(path) in run_playhead("verify", "--data-dir", host.data_directory).stdout
    host.start()

    assert host.open_viewing(film_id, 301).fetch_segment(150) == synthetic_film.compute_reference("360p", 150)
    assert host.list_events("source_chunk_removed", reason="checksum", index=14)
    wait_until(lambda: path.exists() and path.read_bytes() == intact_content, "the chunk to be stored again")


def test_background_download_evicts_nothing(environment, fast_swarm, tmp_path):
    quota_bytes = 24_000_000
    host = environment.start_host(CONFIG | {"store.quota_bytes": quota_bytes, "source.bytes_per_second": 1_000_000})
    small_film = make_synthetic_film(tmp_path / "small.mkv", duration_s=60, size_bytes=1_000_000)
    small_film_id = host.add_film(environment.start_swarm(small_film.path).torrent_path)
    get_output(run_on_host(host, "prepare", small_film_id, "--rendition", "360p"))
    host.add_film(fast_swarm.torrent_path)

    wait_until(lambda: host.list_events("source_prefetch_paused"), "the spare space to be used up")
    time.sleep(2)

    assert len(list_chunk_files([host])) > 2
    assert not host.list_events("segment_removed") and not host.list_events("source_pieces_evicted")
    files = [
        path for name in ("segments", "source", "source-replicas") for path in (host.data_directory / name).rglob("*.*")
    ]
    assert sum(path.stat().st_size for path in files) <= quota_bytes
