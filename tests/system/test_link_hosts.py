"""What one host has begun for a link's player, another host continues."""

from urllib.parse import urljoin

import pytest

from harness import send_request
from harness.commands import run_on_host
from harness.http import open_unread_response
from test_failover import open_link, wait_until_kept
from test_plain_links import FRAME_RATE, decode_frames, make_source_film

FFMPEG_HEADERS = {"User-Agent": "Lavf/59"}


@pytest.mark.parametrize("is_home", [True, False])
def test_another_host_sends_the_rest_of_an_interval_after_a_crash(environment, tmp_path, is_home):
    # Its first keyframe interval lasts 20 s, and exceeds the sockets' buffers.
    path = make_source_film(tmp_path / "film.mkv", 24, "-g 480 -qp 5 -vf noise=alls=30:allf=t")
    cluster = environment.start_cluster(3, {"encoder.backend": "x264"})
    film_id = cluster.add_film(environment.start_swarm(path).torrent_path)
    wait_until_kept(cluster.hosts[0], film_id)
    url = open_link(cluster.hosts[0], film_id, plain=True, rendition="source")["playlist_url"]
    home = cluster.find_host(url)
    sender, _, other = sorted(cluster.hosts, key=lambda host: (host is home) != is_home)
    init_segment = send_request("GET", urljoin(url, "source/init.mp4")).content
    with open_unread_response(
        urljoin(url, "source/interval-0.m4s").replace(home.url, sender.url), "Lavf/59"
    ) as response:
        response.peek(1)
        sender.kill()

    url = urljoin(url, "source/interval-1.m4s").replace(home.url, other.url)
    (tmp_path / "rest.mp4").write_bytes(init_segment + send_request("GET", url, headers=FFMPEG_HEADERS).content)
    expected, frames = decode_frames(path), decode_frames(tmp_path / "rest.mp4")
    assert frames == expected[-len(frames) :]
    # The segment in transit, and those that the sockets had buffered.
    assert len(expected) - len(frames) <= 6 * FRAME_RATE


def test_retired_host_redirects_a_player_that_opens_the_films_own_file(environment, swarm, synthetic_film):
    cluster = environment.start_cluster()
    film_id = cluster.add_film(swarm.torrent_path)
    url = open_link(cluster.hosts[0], film_id, original=True)["file_url"]
    retired = cluster.find_host(url)
    assert run_on_host(retired, "retire", retired.address).returncode == 0

    moved = send_request("GET", url, headers=FFMPEG_HEADERS | {"Range": "bytes=0-999"})
    assert cluster.find_host(moved.url) is not retired and moved.content == synthetic_film.path.read_bytes()[:1000]
    # VLC takes a redirect after a seek for the end of the file.
    assert not send_request("GET", url, headers={"User-Agent": "VLC/3", "Range": "bytes=1000-1999"}).history
