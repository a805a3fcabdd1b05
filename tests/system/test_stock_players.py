"""What a plain link does for particular players: switching, subtitles and rewinding."""

import re
import subprocess
from contextlib import closing
from urllib.parse import urlsplit

import pytest

from adaptive_players import COMMANDS, AdaptivePlayer
from harness import run_command, send_request, wait_until
from harness.browser import X264_CONFIG, make_numbered_film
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
