"""What a second add of a torrent brings reaches the stored torrent and the running download."""

import re
import shutil

import libtorrent
import pytest

from harness import make_synthetic_film, run_command, wait_until
from harness.libtorrent_peer import LibtorrentPeer, edit_torrent
from harness.seeders import write_torrent
from harness.swarm_servers import answer_announces, run_http_server, serve_files


def add_magnet(host, magnet):
    return host.call_api("POST", "/v1/films", json={"magnet": magnet})["film_id"]


def make_magnet(torrent_path, hash_kind="bt"):
    """Return a magnet link with only the hashes whose URN begins with hash_kind."""
    magnet = libtorrent.make_magnet_uri(libtorrent.torrent_info(str(torrent_path)))
    return "magnet:?" + "&".join(re.findall(rf"xt=urn:{hash_kind}\w*:\w+", magnet))


def name_peer(seeder):
    return "&x.pe={}:{}".format(*seeder.endpoint)


def wait_for_reason(host, film_id, reason):
    def get_indexing():
        return host.call_api("GET", f"/v1/films/{film_id}").get("indexing") or {}

    return wait_until(lambda: (indexing := get_indexing()).get("reason") == reason and indexing, f"the reason {reason}")


def test_a_tracker_is_used_while_a_film_with_an_audio_file_is_indexing(host, synthetic_film, tmp_path):
    release = tmp_path / "Film"
    release.mkdir()
    shutil.copy(synthetic_film.path, release / "Film.mkv")
    run_command("ffmpeg", "-v", "error", "-f", "lavfi", "-i", "sine=d=2", release / "Film.ger.ac3")
    torrent_path = write_torrent(release)
    seeder = LibtorrentPeer(torrent_path)
    with run_http_server(answer_announces([])) as empty, run_http_server(answer_announces([seeder.endpoint])) as new:
        host.post_torrent(edit_torrent(torrent_path, "first", {"announce": empty.url}))
        wait_until(lambda: empty.targets, "the first announce")

        host.add_film(edit_torrent(torrent_path, "second", {"announce": new.url}))

        assert new.targets


@pytest.mark.parametrize("first_form", ["magnet", "file"])
@pytest.mark.parametrize("peer_host", ["127.0.0.1", "localhost"])
def test_the_peer_of_a_second_magnet_link_is_dialled(host, torrent_path, first_form, peer_host):
    seeder, magnet = LibtorrentPeer(torrent_path, "127.0.0.1"), make_magnet(torrent_path)
    film_id = add_magnet(host, magnet) if first_form == "magnet" else host.post_torrent(torrent_path)
    wait_for_reason(host, film_id, "connecting")

    add_magnet(host, f"{magnet}&x.pe={peer_host}:{seeder.endpoint[1]}")

    assert host.wait_until_indexed(film_id)["state"] == "ready"


def test_piece_layers_reach_a_v2_torrent_that_lacks_them(host, synthetic_film, tmp_path):
    shutil.copy(synthetic_film.path, tmp_path / "film.mkv")
    torrent_path = write_torrent(tmp_path / "film.mkv", libtorrent.create_torrent.v2_only)
    (tmp_path / "empty").mkdir()
    metadata_peer = LibtorrentPeer(tmp_path / "empty" / shutil.copy(torrent_path, tmp_path / "empty"))
    with run_http_server(serve_files(tmp_path)) as server:
        film_id = add_magnet(host, f"{make_magnet(torrent_path)}{name_peer(metadata_peer)}&ws={server.url}/")
        assert "piece layers" in wait_for_reason(host, film_id, "dead")["detail"]
        assert not server.targets

        host.add_film(torrent_path)

        host.stop()
        host.start()
        viewing = host.open_viewing(film_id, 400)
        assert viewing.fetch_segment(200) == synthetic_film.compute_reference("360p", 200)


@pytest.mark.parametrize("forms", [("btmh", "file", "btih"), ("file", "btmh"), ("btih", "btmh")], ids="-".join)
def test_a_hybrid_pack_has_each_episode_once_whichever_hash_adds_it(host, tmp_path, forms):
    (tmp_path / "Show").mkdir()
    for number in (1, 2, 3):
        make_synthetic_film(tmp_path / "Show" / f"Show.S01E0{number}.mkv", duration_s=4, size_bytes=100_000 * number)
    torrent_path = write_torrent(tmp_path / "Show", 0)
    seeder, film_ids = LibtorrentPeer(torrent_path), set()

    for form in forms:
        magnet = make_magnet(torrent_path, form) + name_peer(seeder)
        film_id = host.post_torrent(torrent_path) if form == "file" else add_magnet(host, magnet)
        film_ids.add(film_id)
        if form != "file":
            assert host.wait_until_indexed(film_id)["state"] == "ready"

    films = host.call_api("GET", "/v1/films")["films"]
    assert [film["title"] for film in films] == ["Show S01E01", "Show S01E02", "Show S01E03"]
    assert {film["film_id"].split("-")[0] for film in films} == film_ids == {film_id}


def test_a_tracker_is_used_while_a_hybrid_torrent_is_open_under_its_v2_hash(host, synthetic_film, tmp_path):
    shutil.copy(synthetic_film.path, tmp_path / "film.mkv")
    torrent_path = write_torrent(tmp_path / "film.mkv", 0)
    (tmp_path / "empty").mkdir()
    metadata_peer = LibtorrentPeer(tmp_path / "empty" / shutil.copy(torrent_path, tmp_path / "empty"))
    seeder = LibtorrentPeer(torrent_path, "127.0.0.3")
    film_id = add_magnet(host, make_magnet(torrent_path, "btmh") + name_peer(metadata_peer))
    wait_for_reason(host, film_id, "dead")

    with run_http_server(answer_announces([seeder.endpoint])) as tracker:
        assert host.add_film(edit_torrent(torrent_path, "second", {"announce": tracker.url})) == film_id


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="films are not merged when their metadata arrives")
def test_links_with_either_hash_that_precede_the_metadata_give_one_film(host, synthetic_film, tmp_path):
    torrent_path = write_torrent(shutil.copy(synthetic_film.path, tmp_path / "film.mkv"), 0)
    film_ids = [add_magnet(host, make_magnet(torrent_path, form)) for form in ("btih", "btmh")]
    seeder = LibtorrentPeer(torrent_path, allow_multiple_connections_per_ip=True)
    for form in ("btih", "btmh"):
        host.wait_until_indexed(add_magnet(host, make_magnet(torrent_path, form) + name_peer(seeder)))

    assert len(host.call_api("GET", "/v1/films")["films"]) == 1, film_ids
