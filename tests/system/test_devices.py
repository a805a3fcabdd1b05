"""Devices' URLs and members' positions, with real players."""

import json
import subprocess
import time
from contextlib import closing
from pathlib import Path
from urllib.parse import urljoin
from xml.etree import ElementTree

import pytest
from stock_players import Mpv, Vlc

from harness import make_sample_film, make_synthetic_film, run_command, send_request, wait_until
from harness.browser import X264_CONFIG, run_scenario
from harness.http import open_unread_response
from harness.releases import seed_release

STREMIO_CLIENT = Path(__file__).parents[2] / "web/tests/stremio_client.js"
ON_DEMAND = {"owner.prefetch_whole_film": False, "source.fetch_without_viewers": False}


@pytest.fixture(scope="module")
def small_film(tmp_path_factory):
    return make_sample_film(tmp_path_factory.mktemp("film") / "Small.Film.2001.mkv", 300, "160x90")


@pytest.fixture
def member(request):
    """A name that no other test uses."""
    return request.node.name


@pytest.fixture
def call_as_member(member):
    def call_api(host, method, path, **options):
        headers = {"Authorization": f"Bearer {host.make_token('viewer', '--member', member)}"}
        return host.call_api(method, path, headers=headers, **options)

    return call_api


@pytest.fixture(scope="module")
def series_host(module_environment, small_film):
    host = module_environment.start_host(X264_CONFIG | ON_DEMAND)
    files = {f"Tom.&.Ann.S01E{episode}.mkv": small_film.path.read_bytes() for episode in (1, 2, 10)}
    with seed_release(module_environment, "Tom.&.Ann.S01", files) as release:
        host.add_film(release.torrent_path)
        for episode in host.call_api("GET", "/v1/films")["films"]:
            host.wait_until_indexed(episode["film_id"])
        yield host


def list_files(url):
    """Return the size of each file below the WebDAV directory url, by URL."""
    response = send_request("PROPFIND", url, headers={"Depth": "1"})
    assert response.status_code == 207
    files = {}
    for entry in list(ElementTree.fromstring(response.content))[1:]:
        entry_url = urljoin(url, entry.findtext("{DAV:}href"))
        is_directory = entry.find(".//{DAV:}collection") is not None
        files |= (
            list_files(entry_url) if is_directory else {entry_url: int(entry.findtext(".//{DAV:}getcontentlength"))}
        )
    return files


def decode_frames(url, *options):
    output = run_command("ffmpeg", "-v", "error", *options, "-i", url, *"-map v:0 -frames:v 48 -f framecrc -".split())
    return sum(not line.startswith(b"#") for line in output.splitlines())


def test_scan_with_probes_reads_no_film_and_logs_no_secret(series_host, member, call_as_member):
    def list_viewers():
        return {event["viewer"] for event in series_host.list_events("playhead_changed")}

    earlier_viewers = list_viewers()
    url = call_as_member(series_host, "POST", "/v1/me/devices")["url"]
    files = list_files(url)
    names = [name.removeprefix(f"{url}Series/Tom%20%26%20Ann/") for name in files if "/Series/" in name]
    assert names == [f"Tom%20%26%20Ann%20S01E{episode:02}.strm" for episode in (1, 2, 10)]
    for file_url, size in files.items():
        assert int(send_request("HEAD", file_url).headers["Content-Length"]) == size
        subprocess.run(["ffprobe", "-v", "quiet", file_url], check=False)
    assert not series_host.list_events("viewing_opened", member=member)
    assert list_viewers() == earlier_viewers

    assert decode_frames(send_request("GET", next(iter(files))).text.strip(), "-ss", "200") == 48
    (opened,) = series_host.list_events("viewing_opened", member=member)
    assert list_viewers() - earlier_viewers == {opened["viewer"]}
    assert url.split("/")[-2] not in series_host.read_log()


def test_stremio_client_accepts_the_addon_and_every_stream_plays(series_host, call_as_member):
    manifest_url = call_as_member(series_host, "POST", "/v1/me/devices")["manifest_url"]
    series_id = call_as_member(series_host, "GET", "/v1/titles")["items"][0]["series_id"]
    first_episode = call_as_member(series_host, "GET", f"/v1/series/{series_id}")["items"][0]
    call_as_member(series_host, "PUT", f"/v1/me/films/{first_episode['film_id']}", json={"position_s": 100})

    result = json.loads(run_command("node", STREMIO_CLIENT, manifest_url, "tom & ann"))
    assert result["catalogs"] == {
        "movie/continue": [first_episode["title"]],
        "movie/recent": [],
        "series/recent": ["Tom & Ann"],
        "movie/all": [],
        "series/all": ["Tom & Ann"],
    }
    assert [video["episode"] for video in result["meta"]["videos"]] == [1, 2, 10]
    assert result["streams"][0]["description"] == "Resume at 0:01:40"
    assert [decode_frames(stream["url"]) for stream in result["streams"]] == [48, 48, 48]


def test_vlc_browses_the_tree_and_starts_at_the_position(series_host, member, call_as_member):
    url = call_as_member(series_host, "POST", "/v1/me/devices")["playlist_url"]
    film_id = series_host.call_api("GET", "/v1/films")["films"][1]["film_id"]
    call_as_member(series_host, "PUT", f"/v1/me/films/{film_id}", json={"position_s": 200})
    with closing(Vlc()) as vlc:
        # It descends into the first directory, which is "Continue watching".
        vlc.open_url(url, 0)
        assert wait_until(vlc.get_position_s, "VLC to report a position") >= 198
    assert {event["film"] for event in series_host.list_events("viewing_opened", member=member)} == {film_id}


def test_mpv_continues_a_film_at_its_position(series_host, call_as_member, tmp_path):
    url = call_as_member(series_host, "POST", "/v1/me/devices")["url"]
    path = f"/v1/me/films/{series_host.call_api('GET', '/v1/films')['films'][1]['film_id']}"
    call_as_member(series_host, "PUT", path, json={"position_s": 200})
    with closing(Mpv(tmp_path, [])) as mpv:
        mpv.open_url(f"{url}Continue%20watching/", 0)
        wait_until(lambda: call_as_member(series_host, "GET", path)["position_s"] != 200, "the link's position")
    assert call_as_member(series_host, "GET", path)["position_s"] > 190


@pytest.mark.parametrize("link_name", ["original", "source.m3u8"])
def test_film_stopped_in_mpv_resumes_at_another_host_after_a_crash(
    environment, small_film, member, call_as_member, link_name
):
    cluster = environment.start_cluster(3, X264_CONFIG)
    film_id = cluster.add_film(environment.start_swarm(small_film.path, throughput_ratio=1000).torrent_path)
    url = call_as_member(cluster.hosts[0], "POST", "/v1/me/devices")["url"]

    def get_position_s(host):
        return call_as_member(host, "GET", f"/v1/me/films/{film_id}")["position_s"]

    # mpv reads the whole film into its cache at once, so only the clock tells where it is.
    with closing(Mpv(environment.directory, [])) as mpv:
        mpv.open_url(f"{url}play/{film_id}/{link_name}", 100)
        wait_until(lambda: mpv.get_position_s() >= 115, "mpv to play 15 s")
        stopped_at_s = mpv.get_position_s()
    home = cluster.find_home(
        send_request("GET", f"{url}play/{film_id}/{link_name}", allow_redirects=False).headers["Location"].split("/")[5]
    )
    home.kill()
    other = cluster.list_running_hosts()[0]
    assert get_position_s(other) == pytest.approx(stopped_at_s, abs=10)
    token = other.make_token("viewer", "--member", member)
    resumed_at_s = run_scenario("sofa.readFirstPosition", other, film_id, viewer_token=token)
    assert resumed_at_s == pytest.approx(stopped_at_s, abs=10)


def test_mpv_that_plays_from_its_cache_overrides_the_device_that_it_replaces(series_host, call_as_member, tmp_path):
    url = call_as_member(series_host, "POST", "/v1/me/devices")["url"]
    film_id = series_host.call_api("GET", "/v1/films")["films"][0]["film_id"]
    path = f"/v1/me/films/{film_id}"
    with closing(Mpv(tmp_path, [])) as mpv:
        mpv.open_url(f"{url}play/{film_id}/original", 100)
        wait_until(lambda: call_as_member(series_host, "GET", path)["position_s"], "the link's position")
        call_as_member(series_host, "PUT", path, json={"position_s": 20})
        wait_until(lambda: call_as_member(series_host, "GET", path)["position_s"] > 90, "the link's next position")


def test_closing_a_paused_link_keeps_a_later_position(host, environment, call_as_member):
    film = make_synthetic_film(environment.directory / "film.mkv", duration_s=600, size_bytes=150_000_000)
    film_id = host.add_film(environment.start_swarm(film.path, throughput_ratio=1000).torrent_path)
    path = f"/v1/me/films/{film_id}"
    url = call_as_member(host, "POST", "/v1/me/devices")["url"]
    file_url = send_request("GET", f"{url}play/{film_id}/original", allow_redirects=False).headers["Location"]
    with closing(open_unread_response(file_url, "Kodi/20.1")) as response:
        response.read(5_000_000)
        wait_until(
            lambda: response.read(100_000) and call_as_member(host, "GET", path)["position_s"], "the link's position"
        )
        # The host goes on sending until the sockets' buffers are full.
        positions_s = []
        while len(positions_s) < 3 or len(set(positions_s[-3:])) > 1:
            time.sleep(2)
            positions_s.append(call_as_member(host, "GET", path)["position_s"])
        call_as_member(host, "PUT", path, json={"position_s": 501})
    time.sleep(3)
    assert call_as_member(host, "GET", path)["position_s"] == 501


@pytest.mark.xfail(reason="mpv sends no request for a seek within its cache", raises=AssertionError, strict=True)
def test_seek_within_the_cache_of_mpv_moves_the_position(series_host, call_as_member, tmp_path):
    url = call_as_member(series_host, "POST", "/v1/me/devices")["url"]
    film_id = series_host.call_api("GET", "/v1/films")["films"][0]["film_id"]
    link_url = f"{url}play/{film_id}/original"
    # Once the host has the whole file, mpv has it at once too.
    send_request("GET", link_url)

    def get_position_s():
        return call_as_member(series_host, "GET", f"/v1/me/films/{film_id}")["position_s"]

    with closing(Mpv(tmp_path, [])) as mpv:
        mpv.open_url(link_url, 0)
        wait_until(get_position_s, "a position to be recorded")
        mpv.seek(200)
        wait_until(lambda: mpv.get_position_s() >= 207, "mpv to play on")
    assert get_position_s() == pytest.approx(207, abs=10)
