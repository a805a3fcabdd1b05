"""Browsers without Chromium's media source, WebKit, links for TVs, and TLS."""

import re

import pytest

from harness import Process, find_free_address, get_json, run_command, send_request, wait_until
from harness.browser import DEVICES, UNIFORM_VIDEO, X264_CONFIG, get_host_pids, make_numbered_film, run_scenario
from harness.embedding_page import start_webkit_display
from harness.http import is_healthy
from harness.nginx import start_nginx


def test_iphone_plays_with_a_managed_media_source_and_hands_over_to_airplay(host, film_id):
    run_scenario("devices.playOnIphone", host, film_id, device="phone")


def test_media_that_an_iphone_evicts_is_loaded_again_and_not_skipped(host, film_id):
    run_scenario("devices.reloadEvictedMedia", host, film_id, device="phone")


def test_browser_without_a_media_source_plays_natively_and_survives_its_host(cluster, swarm):
    film_id = cluster.add_film(swarm.torrent_path)
    run_scenario("devices.playNatively", cluster.hosts[0], film_id, device="phone", host_pids=get_host_pids(cluster))


def test_browser_without_any_hls_is_told_so(host, film_id):
    run_scenario("devices.explainUnsupportedBrowser", host, film_id, device="phone")


@pytest.mark.parametrize("device", DEVICES)
def test_page_gives_links_that_start_where_it_says(environment, host, release_film, device):
    film_id = host.add_film(environment.start_swarm(release_film).torrent_path)
    links = run_scenario(
        "devices.getLinksForTv", host, film_id, device=device, position_s=78, choices=["file", "source", "360p"]
    )
    assert [link["file"].splitlines()[-1] for link in links] == [link["url"] for link in links]
    adaptive = links.pop(0)
    assert send_request("GET", adaptive["url"]).text.count("#EXT-X-STREAM-INF") > 1
    assert "starts at 1:12" in adaptive["text"] and "start_ms=72" in adaptive["url"]
    own_file, source, transcode = links
    assert send_request("GET", own_file["url"]).content == release_film.read_bytes()
    stated_times_s = [60 + int(re.search(r"starts at 1:(\d\d)", link["text"])[1]) for link in links]
    assert int(float(re.search(r"start-time=([\d.]+)", own_file["file"])[1])) == stated_times_s[0] >= 78
    assert stated_times_s[1] == 72 and stated_times_s[2] >= 76
    for link, stated_s in zip([source, transcode], stated_times_s[1:]):
        playlist = send_request("GET", link["url"]).text
        assert int(float(re.search(r"#EXT-X-START:TIME-OFFSET=([\d.]+)", playlist)[1])) == stated_s


def test_stock_hls_js_plays_and_seeks_through_the_plain_link_with_one_encoder(environment, swarm):
    host = environment.start_host(X264_CONFIG | {"encoder.budget": 1})
    film_id = host.add_film(swarm.torrent_path)
    viewing = host.call_api("POST", "/v1/viewings", json={"film_id": film_id, "rendition": "480p", "plain": True})
    run_scenario("devices.playPlainLink", host, film_id, playlist_url=viewing["playlist_url"])


VP9_VIDEO = "-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -g 48 -keyint_min 48"


@pytest.mark.parametrize(("hole_end_s", "video_options"), [(3.5, UNIFORM_VIDEO), (7, UNIFORM_VIDEO), (7, VP9_VIDEO)])
def test_clock_of_stock_hls_js_matches_the_picture_after_a_hole_in_source(
    environment, host, tmp_path, hole_end_s, video_options
):
    film = make_numbered_film(tmp_path / "film.mkv", duration_s=20, size="640x360", video_options=video_options)
    options = "-v error -select_streams v -show_entries packet=pos -of default=nw=1:nk=1"
    offsets = run_command("ffprobe", *options.split(), film).split()
    begin_offset, end_offset = (int(offsets[int(time_s * 24)]) for time_s in (3, hole_end_s))
    content = film.read_bytes()
    film.write_bytes(content[:begin_offset] + bytes(end_offset - begin_offset) + content[end_offset:])
    film_id = host.add_film(environment.start_swarm(film, throughput_ratio=8).torrent_path)
    viewing = host.call_api("POST", "/v1/viewings", json={"film_id": film_id, "rendition": "source", "plain": True})
    parameters = {"playlist_url": viewing["playlist_url"], "minimum_number": 10 * 24}
    frame = run_scenario("devices.playPlainLinkToFrame", host, film_id, **parameters)
    assert frame["mediaTime"] == pytest.approx(frame["number"] / 24, abs=0.25)


def test_both_pages_work_through_nginx_with_tls(environment, swarm):
    address = find_free_address()
    host = environment.start_host(X264_CONFIG | {"public_url": f"https://{address}"})
    start_nginx(environment, address, host)
    film_id = host.add_film(swarm.torrent_path)
    run_scenario("devices.useBothPages", host, film_id, device="phone", server_url=f"https://{address}")


@pytest.fixture
def call_webkit(environment, tmp_path):
    """A function that sends a command to a WebDriver session of WebKitGTK."""
    address = find_free_address()
    options = ["--host={}".format(*address.split(":")), "--port={1}".format(*address.split(":"))]
    command = [*start_webkit_display(environment), "WebKitWebDriver", *options]
    environment.start_process(Process(command, tmp_path / "webkit.log"))
    wait_until(lambda: is_healthy(f"http://{address}/status"), "WebKitWebDriver to listen")
    session = get_json(send_request("POST", f"http://{address}/session", 90, json={"capabilities": {}}))["value"]
    session_url = f"http://{address}/session/{session['sessionId']}"
    yield lambda path, **body: get_json(send_request("POST", f"{session_url}/{path}", 90, json=body))["value"]
    send_request("DELETE", session_url)


def test_webkit_plays_and_seeks(host, film_id, call_webkit):
    def run_script(script):
        return call_webkit("execute/sync", script=f"const video = document.querySelector('video'); {script}", args=[])

    def wait_for_playback(start_s):
        script = f"return video?.currentTime > {start_s + 3} && video.currentTime < {start_s + 20} && !video.seeking"
        wait_until(lambda: run_script(script), f"playback from {start_s} s")

    call_webkit("url", url=f"{host.url}/#token={host.make_token('viewer')}&film={film_id}")
    wait_until(lambda: run_script("return video?.readyState > 0"), "the metadata")
    run_script("video.muted = true; video.play()")
    wait_for_playback(0)
    run_script("document.body.dispatchEvent(new KeyboardEvent('keydown', {key: '7', bubbles: true}))")
    wait_for_playback(84)
    run_script("video.currentTime = 51.3")
    wait_for_playback(51.3)
    assert run_script("return video.getVideoPlaybackQuality().totalVideoFrames > 0 && video.videoHeight") == 480
