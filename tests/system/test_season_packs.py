"""A fleet behind one address is one peer in a season pack's swarm, whose seeder keeps one connection per address."""

import libtorrent
import pytest

from harness import make_synthetic_film, wait_until
from harness.libtorrent_peer import LibtorrentPeer
from harness.seeders import find_free_port, write_torrent

EPISODE_COUNT = 6


@pytest.fixture
def episodes(tmp_path):
    (tmp_path / "Show").mkdir()
    paths = [tmp_path / f"Show/Show.S01E0{index + 1}.mkv" for index in range(EPISODE_COUNT)]
    return [make_synthetic_film(path, seed=index) for index, path in enumerate(paths)]


@pytest.fixture
def seeder(tmp_path, episodes):
    """It is too slow for a download to end during a test."""
    return LibtorrentPeer(write_torrent(tmp_path / "Show", piece_size=64 << 10), upload_rate_limit=400_000)


@pytest.fixture
def cluster(environment):
    cluster = environment.start_cluster(0)
    for _ in range(3):
        # With a fixed port, every host connects from 127.0.0.1.
        cluster.hosts.append(environment.start_host(cluster.config | {"swarm.listen_port": find_free_port()}))
    cluster.wait_until_converged()
    return cluster


def add_pack(cluster, seeder):
    """Return the ids of the episodes, in their order, once all are ready."""
    host = cluster.hosts[0]
    magnet = "{}&x.pe={}:{}".format(libtorrent.make_magnet_uri(seeder.torrent), *seeder.endpoint)
    host.call_api("POST", "/v1/films", json={"magnet": magnet})

    def list_ready_films():
        films = [film for film in host.call_api("GET", "/v1/films")["films"] if film["state"] == "ready"]
        return films if len(films) == EPISODE_COUNT else None

    return [
        film["film_id"] for film in sorted(wait_until(list_ready_films, "all episodes"), key=lambda film: film["title"])
    ]


def find_owner(cluster, film_id):
    address = cluster.list_running_hosts()[0].call_api("GET", f"/v1/films/{film_id}/activity")["owner"]
    return next(host for host in cluster.hosts if host.address == address)


def test_every_episode_plays_through_one_owner(cluster, seeder, episodes):
    film_ids = add_pack(cluster, seeder)

    assert len({find_owner(cluster, film_id).address for film_id in film_ids}) == 1
    for film_id, episode in zip(film_ids, episodes):
        viewing = cluster.hosts[0].open_viewing(film_id, 300)
        assert viewing.fetch_segment(150) == episode.compute_reference("360p", 150)
        viewing.close()


def test_restarted_owner_gets_the_seeders_connection_back(cluster, seeder, episodes):
    film_id = add_pack(cluster, seeder)[0]
    owner = find_owner(cluster, film_id)
    owner.stop()
    viewing = cluster.list_running_hosts()[0].open_viewing(film_id, 200)
    assert viewing.fetch_segment(100) == episodes[0].compute_reference("360p", 100)

    owner.start()
    wait_until(lambda: cluster.list_events("ownership_ended", film=film_id, successor=owner.address), "the handover")
    viewing.seek(500)
    assert viewing.fetch_segment(250) == episodes[0].compute_reference("360p", 250)
