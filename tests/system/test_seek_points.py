"""The timeline, approximate seeks and the source rendition of a real film, through the HTTP API."""

import bisect
import itertools
import re

import pytest

from harness import get_error_code, run_command
from harness.films import Film

KEYFRAMES_S = [0, 3.5, 13, 14.5, 22, 31.25]


@pytest.fixture(scope="module")
def film(tmp_path_factory):
    path = tmp_path_factory.mktemp("film") / "release.mkv"
    arguments = (
        "-v error -f lavfi -i testsrc2=size=640x360:rate=24 -f lavfi -i sine -t 40 -c:v libx264 -preset superfast"
        f" -g 1000 -sc_threshold 0 -force_key_frames {','.join(map(str, KEYFRAMES_S))} -pix_fmt yuv420p -c:a aac"
    )
    run_command("ffmpeg", *arguments.split(), path)
    return Film(path, "x264")


@pytest.fixture(scope="module")
def host(module_environment):
    return module_environment.start_host({"encoder.backend": "x264", "encoder.prestart_workers": False})


@pytest.fixture(scope="module")
def film_id(module_environment, host, film):
    return host.add_film(module_environment.start_swarm(film.path, throughput_ratio=50).torrent_path)


@pytest.fixture
def viewing(host, film_id):
    opened = host.open_viewing(film_id, rendition="source")
    yield opened
    opened.close()


def read_timeline(viewing, rendition):
    """Return the start of each segment, and the indexes of the seek points."""
    playlist = viewing.request_path(f"{rendition}/index.m3u8").text
    entries = re.findall(r"(#EXT-X-PLAYHEAD-SEEK-POINT\n)?#EXTINF:([0-9.]+),", playlist)
    starts_s = list(itertools.accumulate((float(duration) for _, duration in entries[:-1]), initial=0))
    return starts_s, [index for index, (tag, _) in enumerate(entries) if tag]


def test_all_renditions_are_cut_at_the_keyframes(viewing):
    starts_s, seek_points = read_timeline(viewing, "360p")
    assert [starts_s[index] for index in seek_points] == pytest.approx(KEYFRAMES_S)
    assert read_timeline(viewing, "source") == (starts_s, seek_points)
    assert read_timeline(viewing, "audio-0")[0] == starts_s


@pytest.mark.parametrize("bounds_s, expected_s", [((15, 25), 22), ((23, 30), 24), ((24, 24), 24), ((22, 99), None)])
def test_seek_point_is_in_range_and_steers_nothing(host, viewing, bounds_s, expected_s):
    starts_s, _ = read_timeline(viewing, "360p")
    query = {"rendition": "360p", "position_s": 24, "min_s": bounds_s[0], "max_s": bounds_s[1]}
    reply = viewing.request_path("seek-point", params=query).json()
    assert reply["position_s"] in ([expected_s] if expected_s else [22, 31.25])
    assert reply["index"] == bisect.bisect_right(starts_s, reply["position_s"] + 1e-5) - 1
    assert host.list_events("placement_changed", rendition="360p") == []


@pytest.mark.parametrize(
    "changes", [{"min_s": 25}, {"max_s": "nan"}, {"min_s": "1e"}, {"position_s": None}, {"rendition": "audio-0"}]
)
def test_invalid_seek_point_query_is_refused(viewing, changes):
    query = {"rendition": "source", "position_s": 24, "min_s": -5, "max_s": 30} | changes
    assert get_error_code(viewing.request_path("seek-point", params=query)) == "bad_request"


def test_open_with_a_range_starts_at_a_seek_point(host, film_id):
    body = {"film_id": film_id, "position_s": 21, "min_s": 6, "max_s": 13.5, "rendition": "source"}
    assert get_error_code(host.send_request("POST", "/v1/viewings", "viewer", json=body)) == "bad_request"
    assert host.call_api("POST", "/v1/viewings", json=body | {"position_s": 13.5})["position_s"] == 13


def test_exact_seek_in_the_source_gets_reference_bytes_from_the_seek_point_without_an_encoder(host, film, viewing):
    starts_s, seek_points = read_timeline(viewing, "source")
    viewing.seek(30)
    assert viewing.request_path("source/init.mp4").content == film.compute_reference("source", None)
    for index in range(seek_points[4], bisect.bisect_right(starts_s, 30)):
        assert viewing.fetch_segment(index) == film.compute_reference("source", index)
        assert viewing.fetch_segment(index, "audio-0") == film.compute_reference("audio-0", index)
    assert host.list_encoders() == []
