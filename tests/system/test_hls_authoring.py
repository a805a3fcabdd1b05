"""The rules of Apple's HLS authoring specification that a plain link can be checked against without a device."""

import json
import re
from urllib.parse import urljoin

import pytest

from harness import make_sample_film, run_command, send_request

HEADERS = {"User-Agent": "AppleCoreMedia/1.0.0.22A3354 (iPhone; U; CPU OS 18_0 like Mac OS X; en_us)"}
MAX_RETRY_COUNT = 30


def fetch_content(url, content_type):
    for _ in range(MAX_RETRY_COUNT + 1):
        response = send_request("GET", url, headers=HEADERS, allow_redirects=False)
        if response.status_code != 503:
            break
    assert (response.status_code, response.headers["Content-Type"].split(";")[0]) == (200, content_type)
    return response.content


def fetch_playlist(url):
    return fetch_content(url, "application/vnd.apple.mpegurl").decode()


def parse_attributes(playlist, tag):
    lines = re.findall(rf"^#{tag}:(.*)", playlist, re.MULTILINE)
    return [
        {name: value.strip('"') for name, value in re.findall(r'([A-Z-]+)=("[^"]*"|[^,]*)', line)} for line in lines
    ]


def list_entries(playlist):
    return [(float(duration), uri) for duration, uri in re.findall(r"#EXTINF:([\d.]+),\n(\S+)", playlist)]


@pytest.fixture(scope="module")
def film_path(tmp_path_factory):
    """Its keyframes are 7.5 s apart, and it has subtitles."""
    directory = tmp_path_factory.mktemp("film")
    sample = make_sample_film(directory / "sample.mkv", 20, "640x360").path
    (directory / "text.srt").write_text("1\n00:00:01,000 --> 00:00:19,000\nText\n")
    options = "-c:a copy -c:v libx264 -preset superfast -g 180 -metadata:s:a language=eng -metadata:s:s language=fra"
    run_command(
        "ffmpeg", "-v", "error", "-i", sample, "-i", directory / "text.srt", *options.split(), directory / "film.mkv"
    )
    return directory / "film.mkv"


@pytest.mark.parametrize("rendition", ["360p", "source"])
def test_plain_link_follows_the_authoring_rules(environment, film_path, tmp_path, rendition):
    host = environment.start_host({"encoder.backend": "x264"})
    body = {"film_id": host.add_film(environment.start_swarm(film_path).torrent_path), "rendition": rendition}
    link = host.call_api("POST", "/v1/viewings", json=body | {"plain": True})["playlist_url"]
    master = fetch_playlist(link)
    (variant,) = parse_attributes(master, "EXT-X-STREAM-INF")
    tracks = parse_attributes(master, "EXT-X-MEDIA")
    assert {"BANDWIDTH", "AVERAGE-BANDWIDTH", "CODECS", "RESOLUTION", "FRAME-RATE", "CLOSED-CAPTIONS"} <= set(variant)
    assert variant["VIDEO-RANGE"] == "SDR"
    assert "#EXT-X-INDEPENDENT-SEGMENTS" in master
    assert [(track["TYPE"], track["LANGUAGE"]) for track in tracks] == [("AUDIO", "en"), ("SUBTITLES", "fr")]
    assert tracks[0]["CHANNELS"] == "2"

    urls = [urljoin(link, uri) for uri in [master.split()[-1], *(track["URI"] for track in tracks)]]
    playlists = [fetch_playlist(url) for url in urls]
    (target_duration_s,) = {int(re.search(r"TARGETDURATION:(\d+)", playlist)[1]) for playlist in playlists}
    for playlist in playlists:
        assert "#EXT-X-PLAYLIST-TYPE:VOD" in playlist and playlist.endswith("#EXT-X-ENDLIST\n")
        durations_s = [duration_s for duration_s, _ in list_entries(playlist)]
        assert max(durations_s) <= target_duration_s + 0.5 and sum(durations_s) == pytest.approx(20, abs=0.1)

    init = fetch_content(urljoin(urls[0], "init.mp4"), "video/mp4")
    for duration_s, uri in list_entries(playlists[0]):
        segment = fetch_content(urljoin(urls[0], uri), "video/mp4")
        assert 8 * len(segment) / duration_s <= 1.1 * int(variant["BANDWIDTH"])
        (tmp_path / "segment.mp4").write_bytes(init + segment)
        probe = json.loads(
            run_command(*"ffprobe -v error -of json -show_streams -show_frames".split(), tmp_path / "segment.mp4")
        )
        (stream,) = probe["streams"]
        assert (stream["codec_tag_string"], stream["profile"]) == ("avc1", "High") and stream["level"] <= 42
        assert probe["frames"][0]["key_frame"] == 1 and len(probe["frames"]) == round(24 * duration_s)
    subtitles = fetch_content(urljoin(urls[2], list_entries(playlists[2])[1][1]), "text/vtt")
    assert subtitles.startswith(b"WEBVTT\nX-TIMESTAMP-MAP=") and b"Text" in subtitles

    (keyframe_variant,) = parse_attributes(master, "EXT-X-I-FRAME-STREAM-INF")
    keyframe_playlist = fetch_playlist(urljoin(link, keyframe_variant["URI"]))
    entries = list_entries(keyframe_playlist)
    assert "#EXT-X-I-FRAMES-ONLY" in keyframe_playlist
    assert [duration_s for duration_s, _ in entries] == [duration_s for duration_s, _ in list_entries(playlists[0])]
    start_s = 0
    for duration_s, uri in entries:
        keyframe = fetch_content(urljoin(urls[0], uri), "video/mp4")
        assert 8 * len(keyframe) / duration_s <= int(keyframe_variant["BANDWIDTH"])
        (tmp_path / "keyframe.mp4").write_bytes(init + keyframe)
        probe = json.loads(run_command(*"ffprobe -v error -of json -show_frames".split(), tmp_path / "keyframe.mp4"))
        (frame,) = probe["frames"]
        assert frame["key_frame"] == 1 and float(frame["pts_time"]) == pytest.approx(start_s, abs=0.03)
        start_s += duration_s
