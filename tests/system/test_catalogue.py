"""A catalogue of several pages, and what its films cost while nobody watches them."""

import shutil

from harness import get_json, send_request, wait_until
from harness.commands import get_output, run_on_host
from harness.seeders import LibtorrentSeeder, find_free_port, read_torrent, run_tracker, write_torrent


def test_list_command_pages_through_every_film_once_in_order(host):
    headers = {"Authorization": f"Bearer {host.make_token('admin')}"}
    films = [(f"title-{index % 7}", f"{index:040x}") for index in range(1, 211)]
    for title, info_hash in films:
        body = {"magnet": f"magnet:?xt=urn:btih:{info_hash}&dn={title}"}
        get_json(send_request("POST", f"{host.url}/v1/films", headers=headers, json=body))

    first_page = host.call_api("GET", "/v1/films")
    assert (len(first_page["films"]), first_page["total_count"]) == (100, len(films))
    rows = [line.split() for line in get_output(run_on_host(host, "list")).splitlines()[1:]]
    assert [(row[-1], row[0]) for row in rows] == sorted(films)


def test_adding_a_film_again_gives_its_open_swarm_the_new_tracker(environment, host, synthetic_film):
    dead_swarm = environment.start_swarm(synthetic_film.path)
    dead_swarm.kill()
    film_id = host.post_torrent(dead_swarm.torrent_path)
    wait_until(lambda: host.list_events("swarm_unavailable"), "the host to find no peer")

    assert host.add_film(environment.start_swarm(synthetic_film.path).torrent_path) == film_id


def test_film_holds_a_swarm_connection_only_while_it_has_demand(environment, synthetic_film):
    # A seeder disconnects a peer that has the whole film.
    cluster = environment.start_cluster(config={"swarm.linger_s": 2, "owner.prefetch_whole_film": False})
    torrent_path = write_torrent(shutil.copyfile(synthetic_film.path, environment.directory / "film.mkv"))
    port = find_free_port()
    seeder = environment.start_process(LibtorrentSeeder(torrent_path, port))
    with run_tracker("udp", port) as tracker_url:
        torrent_path.write_bytes(read_torrent(torrent_path, tracker_url))
        film_id = cluster.add_film(torrent_path)
        wait_until(lambda: seeder.count_connections() == 0, "the indexer to leave the swarm")

        viewing = cluster.hosts[0].open_viewing(film_id, position_s=300)
        assert viewing.fetch_segment(150) == synthetic_film.compute_reference("360p", 150)
        assert seeder.count_connections() == 1
        viewing.close()
        wait_until(lambda: seeder.count_connections() == 0, "the owner to leave the swarm")
