"""The hosts' holds and the timeouts of packaging/nginx.conf, unchanged, keep a link's responses whole."""

import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, HTTPServer
from threading import Thread
from types import SimpleNamespace
from urllib.parse import urljoin

import pytest

from harness import find_free_address, send_request
from harness.nginx import start_nginx
from test_failover import open_link, wait_until_kept
from test_plain_links import decode_frames, make_source_film

# A hold of 7 s and nginx's timeout of 8 s.
STALL_S = 17
ON_DEMAND = {"owner.prefetch_whole_film": False, "source.fetch_without_viewers": False}


def start_fleet(environment, host_count, config=None):
    address = find_free_address()
    cluster = environment.start_cluster(host_count, {"public_url": f"http://{address}"} | (config or {}))
    start_nginx(environment, address, *cluster.hosts, has_tls=False)
    return cluster


def fetch_once(url, user_agent, **headers):
    return send_request("GET", url, 120, headers={"User-Agent": user_agent, **headers}, allow_redirects=False)


def test_interval_for_mpv_outlasts_a_stalled_swarm(environment, tmp_path):
    path = make_source_film(tmp_path / "film.mkv", 90, "-g 720 -qp 5 -vf noise=alls=30:allf=t")
    cluster = start_fleet(environment, 1, ON_DEMAND | {"encoder.backend": "x264"})
    swarm = environment.start_swarm(path, throughput_ratio=3, piece_bytes=16 << 10)
    link = open_link(cluster.hosts[0], cluster.add_film(swarm.torrent_path), plain=True, rendition="source")
    url = urljoin(link["playlist_url"], "source/interval-1.m4s")
    with send_request("GET", url, 120, headers={"User-Agent": "libmpv"}, stream=True) as response:
        swarm.pause()
        time.sleep(STALL_S)
        swarm.resume()
        (tmp_path / "played.mp4").write_bytes(send_request("GET", urljoin(url, "init.mp4")).content + response.content)
    assert decode_frames(tmp_path / "played.mp4") == decode_frames(path)[720:1440]


def test_file_request_of_vlc_outlasts_a_stalled_swarm(environment, synthetic_film):
    cluster = start_fleet(environment, 1, ON_DEMAND)
    swarm = environment.start_swarm(synthetic_film.path, throughput_ratio=10)
    url = open_link(cluster.hosts[0], cluster.add_film(swarm.torrent_path), original=True)["file_url"]
    assert fetch_once(url, "VLC/3", Range="bytes=5000000-5000999").ok
    swarm.pause()
    with ThreadPoolExecutor() as pool:
        response = pool.submit(fetch_once, url, "VLC/3", Range="bytes=15000000-15999999")
        time.sleep(STALL_S)
        swarm.resume()
    assert response.result().content == synthetic_film.path.read_bytes()[15_000_000:16_000_000]


@pytest.fixture
def kept_film(environment, swarm):
    """Three hosts behind nginx, and the id of synthetic_film."""
    cluster = start_fleet(environment, 3)
    film_id = cluster.add_film(swarm.torrent_path)
    wait_until_kept(cluster.hosts[0], film_id)
    return cluster, film_id


def test_hung_host_blocks_no_file_request_of_ffmpeg(kept_film, synthetic_film):
    cluster, film_id = kept_film
    url = open_link(cluster.hosts[0], film_id, original=True)["file_url"]
    cluster.hosts[1].pause()
    for _ in cluster.hosts:
        response = send_request("GET", url, 60, headers={"User-Agent": "Lavf/59", "Range": "bytes=0-999"})
        assert response.content == synthetic_film.path.read_bytes()[:1000]


def test_host_that_has_failed_is_used_when_all_others_have_failed_too(kept_film):
    cluster, film_id = kept_film
    url = urljoin(open_link(cluster.hosts[0], film_id, plain=True)["playlist_url"], "360p/index.m3u8")
    for host in cluster.hosts:
        host.stop()
        assert [send_request("GET", url).status_code for _ in range(6)] == [200] * 6
        host.start()


def test_playlist_that_one_host_refuses_comes_from_another(environment, host, film_id):
    class Refusal(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_error(503)

    address = find_free_address()
    url = open_link(host, film_id, plain=True)["playlist_url"].replace(host.address, address)
    with HTTPServer(("127.0.0.1", 0), Refusal) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        start_nginx(
            environment, address, SimpleNamespace(address=f"127.0.0.1:{server.server_port}"), host, has_tls=False
        )
        statuses = [send_request("GET", url).status_code for _ in range(2)]
        server.shutdown()
    assert statuses == [200, 200]
