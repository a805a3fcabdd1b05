"""Any host serves any viewing and any link, so they outlast a host's failure or retirement."""

import shutil

import pytest

from harness import get_json, make_synthetic_film, send_request, wait_until
from harness.commands import get_output, run_on_host
from harness.nginx import start_nginx
from harness.process import find_free_address

CONFIG = {"encoder.simulated_cost": "sleep"}


@pytest.fixture(scope="module")
def synthetic_film(tmp_path_factory):
    return make_synthetic_film(tmp_path_factory.mktemp("film") / "short.mkv", duration_s=120, size_bytes=6_000_000)


def open_link(host, film_id, **members):
    return host.call_api("POST", "/v1/viewings", "viewer", json={"film_id": film_id, **members})


def read_range(url, begin, end):
    response = send_request("GET", url, headers={"Range": f"bytes={begin}-{end - 1}"})
    assert response.status_code == 206
    return response.content


def wait_until_kept(host, film_id):
    wait_until(lambda: host.call_api("GET", f"/v1/films/{film_id}")["source"]["state"] == "kept", "the kept film")


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_links_play_on_behind_nginx_when_their_home_fails(environment, swarm, synthetic_film, fault):
    address = find_free_address()
    cluster = environment.start_cluster(config=CONFIG | {"public_url": f"http://{address}"})
    start_nginx(environment, address, *cluster.hosts, has_tls=False)
    film_id = cluster.add_film(swarm.torrent_path)
    wait_until_kept(cluster.hosts[0], film_id)
    link = open_link(cluster.hosts[0], film_id, plain=True, rendition="360p")
    file_url = open_link(cluster.hosts[0], film_id, original=True)["file_url"]
    content = synthetic_film.path.read_bytes()

    def play(indexes):
        for index in indexes:
            response = send_request("GET", f"{link['base_urls'][0]}/360p/{index}.m4s")
            assert response.content == synthetic_film.compute_reference("360p", index)
            begin = index * 100_000
            assert read_range(file_url, begin, begin + 1000) == content[begin : begin + 1000]

    play(range(4))
    getattr(cluster.find_home(link["viewing_id"]), fault)()
    play(range(50, 54))


def test_original_link_is_one_playhead_across_hosts(environment, swarm):
    cluster = environment.start_cluster(config=CONFIG)
    film_id = cluster.add_film(swarm.torrent_path)
    link = open_link(cluster.hosts[0], film_id, original=True)
    home = cluster.find_host(link["file_url"])
    for number, host in enumerate(cluster.hosts * 2):
        begin = 5_000_000 - number * 800_000
        read_range(link["file_url"].replace(home.url, host.url), begin, begin + 1000)

        def is_stated():
            last = cluster.list_events("playhead_changed", viewer=link["viewer_key"])[-1]
            return abs(last["position_s"] - begin / 50_000) < 8

        wait_until(is_stated, f"the statement for offset {begin}")
    viewings = home.call_api("GET", "/v1/viewings")["viewings"]
    assert [viewing["host"] for viewing in viewings] == [home.address]


def test_retired_hosts_leave_their_copies_and_wait_for_a_player_that_cannot_move(environment, swarm, synthetic_film):
    cluster = environment.start_cluster(config=CONFIG)
    film_id = cluster.add_film(swarm.torrent_path)
    link = open_link(cluster.hosts[0], film_id, plain=True, rendition="360p")
    first = cluster.find_host(link["playlist_url"])
    second, survivor = (host for host in cluster.hosts if host is not first)
    wait_until_kept(first, film_id)
    swarm.kill()
    segment_path = f"/v1/viewings/{link['viewing_id']}/360p/0.m4s"
    assert send_request("GET", first.url + segment_path).ok

    waiting = run_on_host(survivor, "retire", first.address, "--timeout-s", "0")
    assert waiting.returncode == 3 and "left: 1 viewers" in waiting.stderr
    moved = send_request("GET", link["playlist_url"])
    assert moved.ok and cluster.find_host(moved.url) is not first

    for host in (first, second):
        assert get_output(run_on_host(survivor, "retire", host.address)) == f"host {host.address} can be switched off\n"
        host.kill()
        shutil.rmtree(host.data_directory)
    file_url = open_link(survivor, film_id, original=True)["file_url"]
    assert send_request("GET", file_url).content == synthetic_film.path.read_bytes()
    begun_count = len(survivor.list_events("segment_begun", rendition="360p", index=0))
    assert send_request("GET", survivor.url + segment_path).content == synthetic_film.compute_reference("360p", 0)
    assert len(survivor.list_events("segment_begun", rendition="360p", index=0)) == begun_count

    last = run_on_host(survivor, "retire", survivor.address)
    assert last.returncode == 1 and "no other reachable host" in last.stderr
    assert get_json(send_request("GET", f"{survivor.url}/healthz")) == {"status": "ready"}
    assert run_on_host(survivor, "retire", "127.0.0.1:1").returncode == 5
