"""The fleet keeps each film that fits, mends its copies, and plays it without its swarm."""

import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import cache

import pytest

from harness import Film, make_sample_film, make_synthetic_film, wait_until
from harness.commands import get_output, run_on_host, run_playhead
from harness.disk_faults import flip_bit, list_chunk_files, wait_for_state
from harness.libtorrent_peer import LibtorrentPeer, edit_torrent
from harness.previous_release import start_upgraded_deployment
from harness.releases import seed_release
from harness.swarm_servers import answer_announces, run_http_server

CONFIG = {"encoder.simulated_cost": "skip", "cluster.lease_s": 3}
CHUNK_COUNT = 29
CHUNK_HEADER_SIZE = 24


def wait_for_copies(hosts, copy_count):
    def has_copies():
        return sorted(int(path.stem) for path in list_chunk_files(hosts)) == sorted([*range(CHUNK_COUNT)] * copy_count)

    wait_until(has_copies, f"{copy_count} copies of each chunk")


def assert_plays_anywhere(host, film_id, film, first_index):
    for number, rendition in enumerate(["1080p", "720p", "480p", "360p", "source"]):
        index = first_index + 60 * number
        viewing = host.open_viewing(film_id, 2 * index + 1, rendition)
        assert viewing.fetch_segment(index) == film.compute_reference(rendition, index)
        viewing.close()


def play_to_end(host, film_id, rendition, segment_count):
    """Return the segments of one viewing, which plays as fast as they come."""
    viewing, segments = host.open_viewing(film_id, 0, rendition), []
    for index in range(segment_count):
        if index % 10 == 0:
            viewing.send_statement(position_s=2 * index, state="playing")
        segments.append(viewing.fetch_segment(index))
    viewing.close()
    return segments


@pytest.fixture
def fast_swarm(environment, synthetic_film):
    return environment.start_swarm(synthetic_film.path, throughput_ratio=400)


def test_film_plays_after_its_swarm_and_any_host_have_gone(environment, fast_swarm, synthetic_film):
    cluster = environment.start_cluster(4, CONFIG)
    film_id = cluster.add_film(fast_swarm.torrent_path)
    source = wait_for_state(cluster.hosts[0], film_id, "kept")
    assert (source["size_bytes"], source["stored_bytes"], source["copy_count"]) == (30_000_000, 30_000_000, 2)
    fast_swarm.kill()
    owner = next(host for host in cluster.hosts if host.list_events("source_replicated"))
    for host in filter(lambda host: list_chunk_files([host]), cluster.hosts):
        wait_until(lambda: list(host.data_directory.glob("segments/*/*/index/-1.seg")), "a holder to have the index")
        assert list(host.data_directory.glob("torrents/*"))

    owner.kill()
    assert_plays_anywhere(cluster.list_running_hosts()[0], film_id, synthetic_film, 10)

    # Repair restores two copies, so the loss of another host loses nothing either.
    wait_for_copies(cluster.list_running_hosts(), 2)
    next(host for host in cluster.list_running_hosts() if list_chunk_files([host])).kill()
    assert_plays_anywhere(cluster.list_running_hosts()[0], film_id, synthetic_film, 40)

    host = cluster.list_running_hosts()[0]
    get_output(run_on_host(host, "remove", film_id))
    assert host.add_film(fast_swarm.torrent_path) == film_id
    assert_plays_anywhere(host, film_id, synthetic_film, 20)


def test_single_host_keeps_one_copy_and_fetches_a_damaged_chunk_again_unasked(environment, fast_swarm):
    host = environment.start_host(CONFIG)
    host.add_film(fast_swarm.torrent_path)
    host.wait_for_event("source_replicated")
    wait_until(lambda: not list(host.data_directory.glob("source/*/*")), "the pieces to be removed")
    host.stop()
    path = next(path for path in list_chunk_files([host]) if path.stem == "4")
    intact_content = path.read_bytes()
    flip_bit(path, -1)
    assert str(path) in run_playhead("verify", "--data-dir", host.data_directory).stdout
    host.start()

    host.wait_for_event("source_chunk_removed", reason="checksum", index=4)
    wait_until(lambda: path.exists() and path.read_bytes() == intact_content, "the chunk to be stored again")


def test_full_store_keeps_a_new_film_and_evicts_neither_source_nor_a_premiere(environment, fast_swarm, tmp_path):
    quota_bytes = 80_000_000
    host = environment.start_host(CONFIG | {"store.quota_bytes": quota_bytes})
    film_id = host.add_film(fast_swarm.torrent_path)
    premiere, late_film = (
        make_synthetic_film(tmp_path / f"{seed}.mkv", duration_s=60, size_bytes=3_000_000, seed=seed) for seed in (1, 2)
    )
    premiere_id = host.add_film(environment.start_swarm(premiere.path).torrent_path)
    get_output(run_on_host(host, "prepare", premiere_id, "--rendition", "360p"))
    wait_for_state(host, film_id, "kept")
    fast_swarm.kill()

    play_to_end(host, film_id, "480p", 300)
    wait_for_state(host, host.add_film(environment.start_swarm(late_film.path).torrent_path), "kept")

    assert host.list_events("segment_removed", film=film_id, reason="evicted")
    assert not host.list_events("segment_removed", film=premiere_id) and not host.list_events("source_chunk_removed")
    names = ("segments", "source", "source-replicas")
    assert (
        sum(path.stat().st_size for name in names for path in host.data_directory.glob(f"{name}/**/*.*")) <= quota_bytes
    )


def test_subtitle_file_that_nobody_has_asked_for_is_kept(environment, tmp_path):
    host = environment.start_host({"encoder.backend": "x264"})
    cue = "1\n00:00:01,000 --> 00:00:03,000\nHello\n\n"
    # Indexing does not fetch a file of this size.
    files = {"film.mkv": make_sample_film(tmp_path / "film.mkv", 6, "128x72").path.read_bytes()}
    files["film.en.srt"] = (cue + "\n" * 5_000_000).encode()
    with seed_release(environment, "release", files) as release:
        film_id = host.add_film(release.torrent_path)
        assert wait_for_state(host, film_id, "kept")["size_bytes"] == sum(map(len, files.values()))
        release.seeder.kill()
    host.stop()
    for name in ("segments", "source"):
        shutil.rmtree(host.data_directory / name, ignore_errors=True)
    host.start()

    expected = Film(release.directory / "film.mkv", "x264").compute_reference("subtitles-0", 1)
    assert b"Hello" in expected and host.open_viewing(film_id, 2).fetch_segment(1, "subtitles-0") == expected


def test_flipped_version_fields_cost_nothing_and_are_mended(environment, tmp_path):
    film = make_synthetic_film(tmp_path / "film.mkv", duration_s=10, size_bytes=2_000_000)
    swarm, host = environment.start_swarm(film.path), environment.start_host(CONFIG)
    film_id = host.add_film(swarm.torrent_path)
    get_output(run_on_host(host, "prepare", film_id, "--rendition", "360p"))
    wait_for_state(host, film_id, "kept")
    swarm.kill()
    host.stop()
    contents = {path: path.read_bytes() for path in host.data_directory.rglob("*.seg")}
    for path in contents:
        flip_bit(path, 4, mask=2)
    host.start()

    for rendition in ("360p", "480p"):
        assert play_to_end(host, film_id, rendition, 5) == [film.compute_reference(rendition, n) for n in range(5)]
    wait_until(lambda: all(path.read_bytes() == content for path, content in contents.items()), "the scrub")


def test_peers_download_from_the_library(environment, torrent_path):
    host = environment.start_host({"source.bytes_per_second": 500_000, "swarm.upload_limit_bytes_per_s": 10**9})
    seeder = LibtorrentPeer(torrent_path)
    (torrent_path.parent / "leecher").mkdir()
    leecher = LibtorrentPeer(shutil.copy(torrent_path, torrent_path.parent / "leecher" / "film.torrent"), "127.0.0.3")
    with run_http_server(answer_announces([seeder.endpoint], min_interval=900)) as tracker:
        film_id = host.add_film(edit_torrent(torrent_path, "added", {"announce": tracker.url + "/announce"}))
        piece_path = host.data_directory / "source" / film_id / "1.piece"
        has_first_chunk = lambda: any(path.stem == "0" for path in list_chunk_files([host]))  # noqa: E731
        wait_until(lambda: has_first_chunk() and not piece_path.exists(), "the library to replace a piece")
        seeder.torrent.pause()
        address, port = host.wait_for_event("swarm_listening")["address"].split(":")
        leecher.torrent.connect_peer((address, int(port)))

        wait_until(lambda: leecher.torrent.have_piece(1), "the upload")


@pytest.mark.parametrize("kind, copy_count", [("single", 1), ("fleet", 2)])
def test_whole_films_of_release_0_2_0_become_kept(environment, kind, copy_count):
    host = start_upgraded_deployment(environment, kind, "0.2.0").hosts[0]
    films = host.call_api("GET", "/v1/films")["films"]
    ready_ids = [film["film_id"] for film in films if film["state"] == "ready"]

    assert len(ready_ids) >= 3
    for film_id in ready_ids:
        assert wait_for_state(host, film_id, "kept")["copy_count"] == copy_count


def test_kept_films_outlive_faults_under_load(environment, tmp_path):
    """The short form of the ageing test in tests/unit/source."""
    segment_count, generator = 20, random.Random(1)
    cluster = environment.start_cluster(4, CONFIG | {"store.quota_bytes": 30_000_000, "source.check_interval_s": 2})
    films, swarms = {}, []
    for seed in range(8):
        film = make_synthetic_film(tmp_path / f"{seed}.mkv", duration_s=40, size_bytes=6_500_000, seed=seed)
        swarms.append(environment.start_swarm(film.path, peers=4))
        films[cluster.add_film(swarms[-1].torrent_path)] = film
    states = {film_id: wait_for_state(cluster.hosts[0], film_id, "kept", "not_kept")["state"] for film_id in films}
    kept_ids = [film_id for film_id, state in states.items() if state == "kept"]
    assert 5 <= len(kept_ids) < len(films)
    for swarm in swarms:
        swarm.kill()
    # Four hosts have room for twelve copies, so a fifth lets the fleet mend the loss of one.
    edge = environment.start_host(cluster.config)
    cluster.hosts.append(edge)
    for film_id in films.keys() - kept_ids:
        get_output(run_on_host(edge, "release", film_id))

    @cache
    def compute_reference(film_id, rendition, index):
        return films[film_id].compute_reference(rendition, index)

    def watch_films(seed):
        choices, served_count = random.Random(seed), 0
        while not faults_ended.is_set():
            film_id = choices.choices(kept_ids, [1 / rank for rank in range(1, len(kept_ids) + 1)])[0]
            rendition, index = choices.choice(["360p", "480p", "source"]), choices.randrange(segment_count)
            viewing = edge.open_viewing(film_id, 2 * index + 1, rendition)
            assert viewing.fetch_segment(index) == compute_reference(film_id, rendition, index)
            served_count += 1
            viewing.close()
            faults_ended.wait(0.3)
        return served_count

    def count_intact_copies(film_id):
        content, counts = films[film_id].path.read_bytes(), [0] * 7
        for path in list_chunk_files(cluster.list_running_hosts(), film_id):
            try:
                chunk = path.read_bytes()[CHUNK_HEADER_SIZE:]
            except FileNotFoundError:
                continue
            counts[int(path.stem)] += chunk == content[int(path.stem) << 20 :][: 1 << 20]
        return counts

    def wait_until_mended():
        for film_id in kept_ids:
            wait_until(lambda: count_intact_copies(film_id) == [2] * 7, f"two copies of {film_id}")
            assert wait_for_state(edge, film_id, "kept")["copy_count"] == 2

    faults_ended = threading.Event()
    with ThreadPoolExecutor() as pool:
        viewers = [pool.submit(watch_films, seed) for seed in range(3)]
        try:
            wiped, leaving = cluster.hosts[:2]
            wait_until_mended()
            wiped.kill()
            old_disk = wiped.data_directory.rename(tmp_path / "old-disk")
            wiped.start()
            wait_until_mended()
            # Placement follows the hosts' random addresses, and may leave a host without chunks.
            for path in generator.sample(max((list_chunk_files([host]) for host in cluster.hosts), key=len), 3):
                flip_bit(path, -1)
            wait_until_mended()
            leaving.kill()
            wait_until_mended()
            wiped.kill()
            shutil.rmtree(wiped.data_directory)
            old_disk.rename(wiped.data_directory)
            wiped.start()
            leaving.start()
            wait_until_mended()
        finally:
            faults_ended.set()
    assert all(viewer.result() > 3 for viewer in viewers)
    assert cluster.list_events("segment_removed", reason="evicted")

    for film_id in kept_ids:
        expected = [compute_reference(film_id, "720p", index) for index in range(segment_count)]
        assert play_to_end(edge, film_id, "720p", segment_count) == expected
