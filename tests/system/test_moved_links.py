"""A link's player keeps its playlists while the scan moves the film to other cuts."""

import re
import struct
from urllib.parse import urljoin

import pytest

from harness import send_request
from harness.films import make_pgs_subtitles
from harness.releases import seed_release
from test_plain_links import decode_frames, make_film_with_false_keyframes
from test_scan import CONFIG, wait_for_index_state


@pytest.fixture(scope="module")
def moved_link(module_environment):
    """The link's base URLs at two hosts, its playlists from before the move, and the film's frames."""
    path = module_environment.directory / "film.mp4"
    frames = make_film_with_false_keyframes(path)
    cluster = module_environment.start_cluster(2, CONFIG | {"encoder.scan_delay_s": 3600})
    files = {"film.mp4": path.read_bytes(), "film.en.sup": make_pgs_subtitles(end_s=5)}
    with seed_release(module_environment, "release", files) as release:
        film_id = cluster.add_film(release.torrent_path)
        cluster.hosts[0].wait_until_recorded_as_kept(film_id)
    link = cluster.hosts[0].call_api("POST", "/v1/viewings", json={"film_id": film_id, "plain": True})
    link_path = f"/v1/viewings/{link['viewing_id']}/"
    playlists = {
        name: send_request("GET", cluster.hosts[0].url + link_path + name, headers={"User-Agent": "Lavf/59"}).text
        for name in ("source/index.m3u8", "360p/index.m3u8")
    }
    for host in cluster.hosts:
        host.config |= CONFIG
        host.restart()
    for host in cluster.hosts:
        wait_for_index_state(host, film_id, "corrected")
    return [host.url + link_path for host in cluster.hosts], playlists, frames


@pytest.mark.parametrize("rendition", ["source", "360p", "360p-with-subtitles-0"])
@pytest.mark.parametrize("user_agent", ["Lavf/59", "VLC/3"])
def test_entries_from_alternating_hosts_have_each_frame_once(moved_link, tmp_path, rendition, user_agent):
    urls, playlists, frames = moved_link
    names = ["init.mp4", *re.findall(r".*\.m4s", playlists[f"{rendition.partition('-')[0]}/index.m3u8"])]
    responses = [
        send_request("GET", urljoin(urls[index % 2], f"{rendition}/{name}"), headers={"User-Agent": user_agent})
        for index, name in enumerate(names)
    ]
    if user_agent == "Lavf/59":
        # Its DASH demuxer skips a refused entry, and ends the film at one without samples.
        responses = [response for response in responses if response.status_code != 503]
        assert all(b"mdat" in response.content for response in responses[1:])
    assert all(response.ok for response in responses)
    (tmp_path / "played.mp4").write_bytes(b"".join(response.content for response in responses))
    played = decode_frames(tmp_path / "played.mp4")
    assert played == frames if rendition == "source" else len(played) == len(frames)


def test_each_entry_for_gstreamer_begins_at_its_time_in_the_playlist(moved_link):
    urls, playlists, _ = moved_link
    init_segment = send_request("GET", urljoin(urls[0], "360p/init.mp4")).content
    (timescale,) = struct.unpack_from("!I", init_segment, init_segment.index(b"mdhd") + 16)
    start_s = 0
    for duration_s, name in re.findall(r"#EXTINF:(.*),\n(.*)", playlists["360p/index.m3u8"]):
        entry = send_request("GET", urljoin(urls[0], f"360p/{name}"), headers={"User-Agent": "GStreamer 1"}).content
        (time,) = struct.unpack_from("!q", entry, entry.index(b"tfdt") + 8)
        assert time / timescale == pytest.approx(start_s, abs=0.002)
        start_s += float(duration_s)


@pytest.mark.xfail(strict=True, reason="a video entry without segments of its own repeats one for GStreamer")
def test_entries_for_gstreamer_have_each_segment_once(moved_link):
    urls, playlists, _ = moved_link
    spans = [
        send_request("GET", urljoin(urls[0], f"360p/{name}"), headers={"User-Agent": "GStreamer 1"}).url
        for name in re.findall(r".*\.m4s", playlists["360p/index.m3u8"])
    ]
    first_indexes = re.findall(r"span-(\d+)", " ".join(spans))
    assert len(first_indexes) == len(set(first_indexes))
