"""What a plain link does for particular players: switching, subtitles and rewinding."""

import re
import subprocess
from contextlib import closing
from urllib.parse import urljoin, urlsplit

import numpy
import pytest

from adaptive_players import COMMANDS, AdaptivePlayer
from harness import Film, run_command, send_request, wait_until
from harness.browser import X264_CONFIG, make_numbered_film
from harness.commands import get_output, run_on_host
from harness.films import make_pgs_subtitles
from harness.releases import seed_release
from harness.viewer_proxy import ViewerProxy
from stock_players import Vlc

SUBTITLE_SCRIPT = """
mp.observe_property("sub-text", "string", function(_, text)
    if text and text ~= "" then print("cue=" .. text) end
end)
"""


def open_link(environment, path, **fields):
    host = environment.start_host(X264_CONFIG | {"encoder.budget": 1})
    film_id = host.add_film(environment.start_swarm(path, throughput_ratio=50).torrent_path)
    return host, host.call_api("POST", "/v1/viewings", json={"film_id": film_id, "plain": True, **fields})


@pytest.fixture(scope="module")
def dense_film(tmp_path_factory):
    """Its link has `source` at 4 Mbit/s, and 360p."""
    options = (
        "-filter:v noise=c0s=5:c0f=t -c:v libx264 -preset ultrafast -b:v 4M -nal-hrd cbr -maxrate 4M -bufsize 4M -g 48"
    )
    return make_numbered_film(tmp_path_factory.mktemp("dense") / "film.mkv", 60, "720x400", options)


@pytest.mark.parametrize("name", COMMANDS)
def test_player_changes_to_a_transcode_on_a_slow_connection(environment, dense_film, name):
    host, link = open_link(environment, dense_film)
    address = urlsplit(link["playlist_url"])
    with closing(ViewerProxy(address.netloc)) as proxy:
        proxy.bytes_per_second = 2.5e6 / 8
        with closing(AdaptivePlayer(name, proxy.url + address.path)) as player:
            player.wait_until_playing()
            wait_until(lambda: player.list_heights()[-1][1] < 400 and player.get_position_s() > 6, "the transcode")
            assert not player.errors


def test_mpv_shows_each_cue_once(environment, tmp_path):
    # Cues of one length lie at one offset in their segments. The last one spans several.
    times_s = [(0.5, 1.5), (2.5, 3.5), (4.5, 5.5), (14.5, 21.5)]
    cues = [f"00:{begin:06.3f} --> 00:{end:06.3f}\nText {index}\n\n" for index, (begin, end) in enumerate(times_s)]
    (tmp_path / "cues.vtt").write_text("WEBVTT\n\n" + "".join(cues))
    options = "-f lavfi -i testsrc2=s=128x72:r=24 -f lavfi -i sine -t 24 -c:v libx264 -g 48 -c:s srt"
    run_command("ffmpeg", "-v", "error", "-i", tmp_path / "cues.vtt", *options.split(), tmp_path / "film.mkv")
    _, link = open_link(environment, tmp_path / "film.mkv", rendition="360p")
    (tmp_path / "cues.lua").write_text(SUBTITLE_SCRIPT)
    options = f"--no-config --no-ytdl --quiet --vo=null --ao=null --sid=1 --speed=3 --script={tmp_path}/cues.lua"

    output = subprocess.check_output(["mpv", *options.split(), link["playlist_url"]], text=True, timeout=120)

    assert re.findall(r"cue=(.*\S)", output) == [f"Text {index}" for index in range(len(times_s))]


def test_vlc_rewinds_before_the_position_of_its_link(environment, dense_film):
    host, link = open_link(environment, dense_film, rendition="360p", position_s=40)
    with closing(Vlc()) as player:
        player.open_url(link["playlist_url"], 0)
        host.wait_for_event("segment_saved", rendition="360p", index=21)
        assert not host.list_events("segment_saved", rendition="360p", index=10)
        player.seek(20)
        host.wait_for_event("segment_saved", rendition="360p", index=10)


def test_link_carries_a_choice_of_tracks(environment, dense_film):
    _, link = open_link(environment, dense_film, rendition="360p")
    query = "?default_audio=audio-1&default_subtitles=subtitles-0"
    url = send_request("GET", link["m3u_url"] + query).text.splitlines()[-1]
    defaults = re.findall(r'DEFAULT=YES.*URI="([^/]+)', send_request("GET", url).text)
    assert defaults == ["audio-1", "subtitles-0"]
    manifest = send_request("GET", url, headers={"User-Agent": "Lavf/59"}).text
    assert manifest.index('"audio-1"') < manifest.index('"audio-0"')
    assert send_request("GET", link["playlist_url"] + "?default_audio=subtitles-0").status_code == 404


def test_subtitles_of_a_kept_film_need_no_encoder(environment, tmp_path):
    host, link = open_link(environment, make_numbered_film(tmp_path / "film.mkv", 60, "128x72"), rendition="360p")
    host.wait_until_recorded_as_kept(host.call_api("GET", "/v1/films")["films"][0]["film_id"])
    url = urljoin(link["playlist_url"], "subtitles-0/28.vtt")
    wait_until(lambda: "Subtitle from 40 s" in send_request("GET", url).text, "the cue")
    assert not host.list_events("segment_begun", rendition="360p", index=28)


def make_film_with_bitmaps(directory, size, subtitle_language):
    """It is dark, in Japanese, and has the rectangle of make_pgs_subtitles() from 1 s to 5 s as its default track."""
    options = f"-f lavfi -i color=0x202020:s={size}:r=24 -f lavfi -i sine -t 8 -g 48 -metadata:s:a language=jpn"
    run_command("ffmpeg", "-v", "error", *options.split(), directory / "plain.mkv")
    (directory / "cues.sup").write_bytes(make_pgs_subtitles(end_s=5))
    options = [directory / "plain.mkv", "--language", f"0:{subtitle_language}", directory / "cues.sup"]
    run_command("mkvmerge", "-q", "-o", directory / "film.mkv", *options)
    return directory / "film.mkv"


def list_white_boxes(url, width, height):
    """Return the left, top, right and bottom of each frame's white pixels, or None."""
    output = run_command("ffmpeg", "-v", "error", "-i", url, *"-map 0:v -f rawvideo -pix_fmt gray -".split())
    points = [numpy.argwhere(frame > 200) for frame in numpy.frombuffer(output, numpy.uint8).reshape(-1, height, width)]
    return [(*white.min(0)[::-1], *(white.max(0)[::-1] + 1)) if white.size else None for white in points]


@pytest.mark.parametrize(
    "size, height, box", [("640x360", 360, (160, 280, 480, 320)), ("640x240", 240, (160, 200, 480, 240))]
)
def test_default_bitmap_subtitles_of_a_foreign_film_are_burnt_in(environment, tmp_path, size, height, box):
    path = make_film_with_bitmaps(tmp_path, size, "eng")
    url = open_link(environment, path)[1]["playlist_url"]
    assert list_white_boxes(url, 640, height) == [None] * 24 + [box] * 96 + [None] * 72
    assert list_white_boxes(url + "?default_subtitles=off", 640, height) == [None] * 192
    rendition = "360p-with-subtitles-0"
    assert send_request("GET", url).text.endswith(f"\n{rendition}/index.m3u8\n")
    segment = send_request("GET", urljoin(url, f"{rendition}/1.m4s")).content
    assert segment == Film(path, "x264").compute_reference(rendition, 1)
    assert send_request("GET", urljoin(url, "source-with-subtitles-0/1.m4s")).status_code == 404


def test_bitmap_subtitles_beside_the_film_are_burnt_in(environment, tmp_path):
    make_film_with_bitmaps(tmp_path, "640x360", "eng")
    files = {"film.mkv": (tmp_path / "plain.mkv").read_bytes(), "film.en.sup": (tmp_path / "cues.sup").read_bytes()}
    host = environment.start_host(X264_CONFIG)
    with seed_release(environment, "release", files | {"film.fr.sup": b"PG" + bytes(100)}) as release:
        body = {"film_id": host.add_film(release.torrent_path), "plain": True}
        url = host.call_api("POST", "/v1/viewings", json=body)["playlist_url"] + "?default_subtitles=subtitles-"
        assert list_white_boxes(url + "0", 640, 360) == [None] * 24 + [(160, 280, 480, 320)] * 96 + [None] * 72
        assert list_white_boxes(url + "1", 640, 360) == [None] * 192


def test_bitmap_subtitles_in_the_spoken_language_are_burnt_in_on_request(environment, tmp_path):
    host, link = open_link(environment, make_film_with_bitmaps(tmp_path, "1280x720", "jpn"))
    assert "-with-" not in send_request("GET", link["playlist_url"]).text
    command = ["link", host.call_api("GET", "/v1/films")["films"][0]["film_id"], "--subtitles"]
    url = get_output(run_on_host(host, *command, "subtitles-0", "--rendition", "720p")).strip()
    assert list_white_boxes(url, 1280, 720)[48] == pytest.approx((320, 560, 960, 640), abs=1)
    assert "one of off, subtitles-0" in run_on_host(host, *command, "subtitles-1").stderr
    assert "source" in run_on_host(host, *command, "subtitles-0", "--rendition", "source").stderr


def test_link_file_gives_kodi_the_whole_film_and_its_position(environment, dense_film):
    _, link = open_link(environment, dense_film, rendition="360p", position_s=15)
    lines = send_request("GET", link["m3u_url"], headers={"User-Agent": "Kodi/21.2"}).text.splitlines()
    assert float(lines[-2].removeprefix("#KODIPROP:StartPercent=")) == pytest.approx(25, abs=0.1)
    assert lines[-1].endswith("/master.m3u8")


CHROMIUM_HEADERS = {"User-Agent": "Mozilla/5.0 (X11; Linux x86_64) Chrome/140.0.0.0 Safari/537.36"}
NATIVE_CHROMIUM_HEADERS = CHROMIUM_HEADERS | {"Accept-Encoding": "identity;q=1, *;q=0"}


@pytest.mark.parametrize(
    "video_options, expected_script_videos, expected_native_videos",
    [
        ("-c:v libx264", {"source"}, {"source"}),
        ("-c:v libx264 -x264-params open-gop=1:scenecut=0:bframes=3:b-adapt=0", {"360p"}, {"360p"}),
        ("-c:v libvpx-vp9 -deadline realtime", {"source", "360p"}, {"360p"}),
    ],
    ids=["closed_gop", "open_gop", "vp9"],
)
def test_link_omits_the_copies_on_which_chromium_fails(
    environment, tmp_path, video_options, expected_script_videos, expected_native_videos
):
    inputs = "-v error -f lavfi -i testsrc2=s=192x108:r=24:d=8 -f lavfi -i sine=d=8:r=48000"
    run_command("ffmpeg", *f"{inputs} {video_options} -g 50 -c:a aac".split(), tmp_path / "film.mkv")
    url = open_link(environment, tmp_path / "film.mkv")[1]["playlist_url"]

    def list_renditions(headers):
        return set(re.findall(r"([\w-]+)/index\.m3u8", send_request("GET", url, headers=headers).text))

    def get_audio(videos):
        return "audio-0-source" if "source" in videos else "audio-0"

    assert list_renditions({"User-Agent": "AppleCoreMedia/1"}) >= {"source", "audio-0-source"}
    assert list_renditions(CHROMIUM_HEADERS) == expected_script_videos | {get_audio(expected_script_videos)}
    assert list_renditions(NATIVE_CHROMIUM_HEADERS) == expected_native_videos | {get_audio(expected_native_videos)}
