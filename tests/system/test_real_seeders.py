"""A film plays when a stock BitTorrent client is its only peer."""

import shutil
import subprocess
from urllib.parse import quote

import libtorrent
import pytest

from harness import make_synthetic_film, wait_until
from harness.libtorrent_peer import LibtorrentPeer, edit_torrent
from harness.seeders import (
    Aria2Seeder,
    LibtorrentSeeder,
    QbittorrentSeeder,
    RtorrentSeeder,
    TransmissionLeecher,
    TransmissionSeeder,
    find_free_port,
    run_tracker,
    write_torrent,
)
from harness.swarm_servers import answer_announces, run_http_server, run_lossy_udp_relay


@pytest.fixture
def release(tmp_path, synthetic_film):
    """A directory in which the film is neither the first nor the only video."""
    directory = tmp_path / "seeder" / "release"
    directory.mkdir(parents=True)
    (directory / "a sample.mkv").write_bytes(b"sample" * 1001)
    shutil.copy(synthetic_film.path, directory / "film.mkv")
    (directory / "notes.txt").write_text("notes")
    return directory


def make_magnet(torrent_path):
    return libtorrent.make_magnet_uri(libtorrent.torrent_info(str(torrent_path)))


def assert_film_plays(environment, host, film, seeder_type, torrent_path, tracker_scheme):
    magnet = make_magnet(torrent_path)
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


@pytest.mark.parametrize("seeder_type", [RtorrentSeeder, QbittorrentSeeder])
def test_a_magnet_link_with_several_metadata_blocks_plays(environment, host, synthetic_film, release, seeder_type):
    with (release / "notes.txt").open("wb") as file:
        file.truncate(100_000_000)
    torrent_path = write_torrent(release, piece_size=32 << 10)
    assert torrent_path.stat().st_size > 3 * 16384

    assert_film_plays(environment, host, synthetic_film, seeder_type, torrent_path, "http")


def test_a_super_seeder_supplies_a_film_among_other_files(host, synthetic_film, release):
    with (release / "notes.txt").open("wb") as file:
        file.truncate(5_000_000)
    torrent_path = write_torrent(release, piece_size=1 << 20)
    seeder = LibtorrentPeer(torrent_path)
    seeder.torrent.set_flags(libtorrent.torrent_flags.super_seeding)

    viewing = host.open_viewing(add_film_with_peer(host, make_magnet(torrent_path), seeder.endpoint), 400)

    assert viewing.fetch_segment(200) == synthetic_film.compute_reference("360p", 200)


@pytest.mark.parametrize("flags", [libtorrent.create_torrent.v2_only, 0], ids=["v2", "hybrid"])
def test_film_plays_from_a_torrent_with_hash_trees(environment, host, synthetic_film, release, flags):
    assert_film_plays(environment, host, synthetic_film, LibtorrentSeeder, write_torrent(release, flags), "http")


def add_film_with_peer(host, magnet, endpoint, query=""):
    """Return the film's id once it is indexed."""
    body = {"magnet": f"{magnet}&x.pe={endpoint[0]}:{endpoint[1]}"}
    film_id = host.call_api("POST", "/v1/films" + query, json=body)["film_id"]
    assert host.wait_until_indexed(film_id)["state"] == "ready"
    return film_id


def test_film_plays_from_transmission_over_a_lossy_utp_link(environment, host, synthetic_film, release):
    if "4.1.0-beta.2" in subprocess.getoutput("transmission-daemon --version"):
        pytest.skip("this version of Transmission, which Debian 13 has, answers no uTP connection request on loopback")
    torrent_path, port = write_torrent(release), find_free_port()
    magnet = make_magnet(torrent_path)
    environment.start_process(TransmissionSeeder(torrent_path, port))
    with run_lossy_udp_relay(("127.0.0.1", port), 0.02) as relay:
        viewing = host.open_viewing(add_film_with_peer(host, magnet, relay), 400)

        assert viewing.fetch_segment(200) == synthetic_film.compute_reference("360p", 200)


def test_two_episodes_share_one_connection(environment, tmp_path):
    host = environment.start_host({"swarm.listen_port": find_free_port()})
    (tmp_path / "season").mkdir()
    episodes = [make_synthetic_film(tmp_path / "season" / f"{seed}.mkv", seed=seed) for seed in (1, 2)]
    torrent_path = write_torrent(tmp_path / "season")
    files = libtorrent.torrent_info(str(torrent_path)).files()
    episodes.sort(key=lambda film: [files.file_name(0), files.file_name(1)].index(film.path.name))
    seeder = LibtorrentPeer(torrent_path, upload_rate_limit=1_000_000)

    viewings = [
        host.open_viewing(
            add_film_with_peer(host, make_magnet(torrent_path), seeder.endpoint, f"?file_index={index}"), 400
        )
        for index in (0, 1)
    ]

    for viewing, episode in zip(viewings, episodes):
        assert viewing.fetch_segment(200) == episode.compute_reference("360p", 200)
    assert len(seeder.torrent.get_peer_info()) == 1
    assert not host.list_events("swarm_unavailable")


def test_a_downloading_transmission_supplies_right_bytes(environment, host, synthetic_film, torrent_path):
    """Transmission keeps the blocks of an incomplete file in its write cache."""
    (torrent_path.parent / "leecher").mkdir()
    port = find_free_port()
    leecher_torrent_path = shutil.copy(torrent_path, torrent_path.parent / "leecher" / "film.torrent")
    environment.start_process(TransmissionLeecher(leecher_torrent_path, port))
    with torrent_path.with_suffix(".mkv").open("r+b") as film:
        film.seek(synthetic_film.path.stat().st_size // 4)
        film.write(b"a piece that nobody has")
    supplier = LibtorrentPeer(torrent_path, enable_outgoing_utp=False)
    supplier.torrent.connect_peer(("127.0.0.1", port))
    wait_until(lambda: supplier.torrent.status().total_payload_upload >= supplier.torrent.status().total_done, "upload")
    supplier.session.pause()

    with run_http_server(answer_announces([("127.0.0.1", port)])) as tracker:
        film_id = host.add_film(edit_torrent(torrent_path, "added", {"announce": tracker.url + "/announce"}))
        viewing = host.open_viewing(film_id, 400)
        for index in range(200, 205):
            assert viewing.fetch_segment(index) == synthetic_film.compute_reference("360p", index)

    assert not host.list_events("peer_banned")
    assert "playhead_swarm_hash_failures_total" not in host.send_request("GET", "/metrics").text


def test_a_choking_swarm_is_not_reported_as_dead(host, synthetic_film, torrent_path):
    seeder = LibtorrentPeer(torrent_path, unchoke_slots_limit=0, allowed_fast_set_size=0, unchoke_interval=1)
    partial_directory = torrent_path.parent / "partial"
    partial_directory.mkdir()
    content = synthetic_film.path.read_bytes()
    part_size = len(content) // 4
    (partial_directory / "film.mkv").write_bytes(
        content[:part_size].ljust(len(content) - part_size) + content[-part_size:]
    )
    peer_with_both_ends = LibtorrentPeer(shutil.copy(torrent_path, partial_directory / "film.torrent"), "127.0.0.3")
    with run_http_server(answer_announces([seeder.endpoint, peer_with_both_ends.endpoint])) as tracker:
        film_id = host.add_film(edit_torrent(torrent_path, "added", {"announce": tracker.url + "/announce"}))
        viewing = host.open_viewing(film_id, 300)

        def find_reason():
            reason = viewing.request_path("status").json().get("reason", "")
            return reason if reason.startswith("swarm_") else None

        assert wait_until(find_reason, "the state of the swarm") == "swarm_choked"
        assert host.call_api("GET", f"/v1/films/{film_id}/activity")["swarm"]["state"] == "choked"
        assert "playhead_swarm_choked_films 1" in host.send_request("GET", "/metrics").text

        seeder.session.apply_settings({"unchoke_slots_limit": 8})
        assert viewing.fetch_segment(150) == synthetic_film.compute_reference("360p", 150)
    assert not host.list_events("swarm_unavailable")
