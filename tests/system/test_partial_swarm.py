"""Viewers of a film whose swarm has no complete copy."""

import shutil

import libtorrent
import pytest

from harness import get_error_code, make_synthetic_film, wait_until
from harness.libtorrent_peer import LibtorrentPeer
from harness.seeders import write_torrent

BYTES_PER_S = 50_000
MISSING_INDEX = 350


@pytest.fixture
def blocked_viewing(host, tmp_path):
    """Yield the film id and a viewing that waits for pieces which the only peer lacks."""
    film = make_synthetic_film(tmp_path / "film.mkv", duration_s=1000, size_bytes=1000 * BYTES_PER_S)
    torrent_path = write_torrent(film.path, libtorrent.create_torrent.v1_only)
    with film.path.open("r+b") as file:
        file.seek(600 * BYTES_PER_S)
        file.write(bytes(200 * BYTES_PER_S))
    peer = LibtorrentPeer(torrent_path, upload_rate_limit=int(1.8 * BYTES_PER_S))
    magnet = "{}&x.pe={}:{}".format(libtorrent.make_magnet_uri(peer.torrent), *peer.endpoint)
    film_id = host.call_api("POST", "/v1/films", json={"magnet": magnet})["film_id"]
    host.wait_until_indexed(film_id)
    viewing = host.open_viewing(film_id, 300)
    viewing.fetch_segment(155)
    viewing.send_statement(state="playing")
    viewing.seek(2 * MISSING_INDEX)
    wait_until(lambda: get_error_code(viewing.request_segment(MISSING_INDEX)) == "swarm_unavailable", "the refusal")
    viewing.send_statement()
    yield film_id, viewing


def test_viewer_of_missing_pieces_locks_nobody_out(host, blocked_viewing):
    film_id, _ = blocked_viewing
    viewing = host.open_viewing(film_id, 100)

    def request_without_refusal():
        response = viewing.request_segment(50)
        assert get_error_code(response) not in ["over_capacity", "swarm_unavailable"]
        return response

    wait_until(request_without_refusal, "the second viewer's segment")


def test_viewer_of_missing_pieces_is_told_so_while_another_plays(host, blocked_viewing):
    film_id, viewing = blocked_viewing
    host.open_viewing(film_id, 100).fetch_segment(51)

    assert get_error_code(viewing.request_segment(MISSING_INDEX)) == "swarm_unavailable"


@pytest.mark.parametrize(
    ("new_begin_s", "slot_count"), [(620, 0), (620, 8), (900, 8)], ids=["choking", "own pieces", "common pieces"]
)
def test_peer_with_few_pieces_does_not_hide_that_others_are_missing(host, tmp_path, new_begin_s, slot_count):
    film = make_synthetic_film(tmp_path / "film.mkv", duration_s=1000, size_bytes=1000 * BYTES_PER_S)
    torrent_path, content = write_torrent(film.path), film.path.read_bytes()
    new_begin = new_begin_s * BYTES_PER_S
    new_content = bytes(new_begin) + content[new_begin : new_begin + 12 * BYTES_PER_S]
    (tmp_path / "new").mkdir()
    (tmp_path / "new/film.mkv").write_bytes(new_content.ljust(len(content)))
    film.path.write_bytes(content[: 600 * BYTES_PER_S] + bytes(200 * BYTES_PER_S) + content[800 * BYTES_PER_S :])
    slots = {"unchoke_slots_limit": slot_count, "num_optimistic_unchoke_slots": 0, "allowed_fast_set_size": 0}
    peers = [
        LibtorrentPeer(torrent_path, upload_rate_limit=3 * BYTES_PER_S),
        LibtorrentPeer(shutil.copy(torrent_path, tmp_path / "new/film.torrent"), "127.0.0.3", **slots),
    ]
    peers[1].torrent.prioritize_pieces([0] * peers[1].torrent.torrent_file().num_pieces())
    magnet = libtorrent.make_magnet_uri(peers[0].torrent) + "".join("&x.pe={}:{}".format(*p.endpoint) for p in peers)
    film_id = host.call_api("POST", "/v1/films", json={"magnet": magnet})["film_id"]
    host.wait_until_indexed(film_id)
    playing = host.open_viewing(film_id, 100)
    playing.fetch_segment(50)
    playing.send_statement(state="playing")
    viewing = host.open_viewing(film_id, 2 * MISSING_INDEX)

    wait_until(lambda: get_error_code(viewing.request_segment(MISSING_INDEX)) == "swarm_unavailable", "the refusal")
