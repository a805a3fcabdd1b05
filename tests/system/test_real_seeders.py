"""A film plays from a magnet link when a stock BitTorrent client is the only seeder."""

import shutil
from urllib.parse import quote

import libtorrent
import pytest

from harness.seeders import (
    Aria2Seeder,
    LibtorrentSeeder,
    TransmissionSeeder,
    find_free_port,
    run_tracker,
    write_torrent,
)


@pytest.fixture
def release(tmp_path, synthetic_film):
    """A directory in which the film is neither the first nor the only video."""
    directory = tmp_path / "seeder" / "release"
    directory.mkdir(parents=True)
    (directory / "a sample.mkv").write_bytes(b"sample" * 1001)
    shutil.copy(synthetic_film.path, directory / "film.mkv")
    (directory / "notes.txt").write_text("notes")
    return directory


def assert_film_plays(environment, host, film, seeder_type, torrent_path, tracker_scheme):
    magnet = libtorrent.make_magnet_uri(libtorrent.torrent_info(str(torrent_path)))
    port = find_free_port()
    environment.start_process(seeder_type(torrent_path, port))
    with run_tracker(tracker_scheme, port) as tracker_url:
        film_id = host.call_api("POST", "/v1/films", json={"magnet": f"{magnet}&tr={quote(tracker_url)}"})["film_id"]
        assert host.wait_until_indexed(film_id)["state"] == "ready"
        viewing = host.open_viewing(film_id)
        assert viewing.fetch_segment(0) == film.compute_reference("360p", 0)
        viewing.seek(400)
        assert viewing.fetch_segment(200) == film.compute_reference("360p", 200)


@pytest.mark.parametrize("seeder_type", [TransmissionSeeder, Aria2Seeder, LibtorrentSeeder])
@pytest.mark.parametrize("tracker_scheme, require_encryption", [("udp", False), ("http", True)])
def test_film_plays_from_one_seeder(
    environment, synthetic_film, release, seeder_type, tracker_scheme, require_encryption
):
    host = environment.start_host({"swarm.require_encryption": require_encryption})

    assert_film_plays(environment, host, synthetic_film, seeder_type, write_torrent(release), tracker_scheme)


@pytest.mark.parametrize("flags", [libtorrent.create_torrent.v2_only, 0], ids=["v2", "hybrid"])
def test_film_plays_from_a_torrent_with_hash_trees(environment, host, synthetic_film, release, flags):
    assert_film_plays(environment, host, synthetic_film, LibtorrentSeeder, write_torrent(release, flags), "http")
