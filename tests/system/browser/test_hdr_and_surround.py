"""The library chooses HDR and surround sound by what the browser, the display and the audio output support."""

import pytest

from harness import run_command
from harness.browser import make_numbered_film

HDR_VIDEO = (
    "-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -g 48"
    " -colorspace bt2020nc -vf setparams=color_primaries=bt2020:color_trc=smpte2084"
)
OPEN_GOP_VIDEO = "-c:v libx264 -preset superfast -g 48 -sc_threshold 0 -x264-params open-gop=1:b-adapt=0:bframes=4"
PLAY_AND_SEEK = """
    await waitForPlayback(0);
    player.seek(50.5);
    await waitForPlayback(50.5);
    const {displayedRendition, audioRendition} = player.getStatus();
    return [displayedRendition, audioRendition, describePlayer().loadCount];
"""


def add_film(environment, host, path):
    film_id = host.add_film(environment.start_swarm(path).torrent_path)
    host.wait_until_indexed(film_id)
    return film_id


def test_hdr_source_is_for_an_hdr_display(environment, host, open_page, tmp_path):
    path = make_numbered_film(tmp_path / "hdr.mkv", 60, "320x180", HDR_VIDEO, "yuv420p10le")
    page = open_page(host, add_film(environment, host, path))
    assert page.run_script("await startPlayer({quality: 'source'});" + PLAY_AND_SEEK) == ["360p", "audio-0", 1]

    page.run_script("player.destroy(); window.matchMedia = (query) => ({matches: query.includes('range: high')})")
    assert page.run_script("await startPlayer();" + PLAY_AND_SEEK)[:2] == ["source", "audio-0-source"]


@pytest.mark.parametrize(("browser", "expected_rendition"), [("chromium", "360p"), ("firefox-esr", "source")])
def test_open_gops_play_where_the_browser_can_seek(environment, host, open_page, tmp_path, browser, expected_rendition):
    path = make_numbered_film(tmp_path / "open.mkv", 60, "320x180", OPEN_GOP_VIDEO)
    page = open_page(host, add_film(environment, host, path), browser)
    rendition, _, load_count = page.run_script("await startPlayer({quality: 'source'});" + PLAY_AND_SEEK)
    assert (rendition, load_count) == (expected_rendition, 1)


def test_surround_audio_needs_a_decoder_and_an_output(environment, host, open_page, tmp_path):
    plain = make_numbered_film(tmp_path / "plain.mkv", 60, "320x180")
    options = "-map 0:v -map 0:a -c:v copy -ac 6 -ar 44100 -c:a:0 aac -aac_coder fast -c:a:1 eac3".split()
    run_command("ffmpeg", "-v", "error", "-i", plain, *options, tmp_path / "surround.mkv")
    page = open_page(host, add_film(environment, host, tmp_path / "surround.mkv"))
    page.run_script("Object.defineProperty(AudioDestinationNode.prototype, 'maxChannelCount', {value: 6})")

    assert page.run_script("await startPlayer({quality: '360p'});" + PLAY_AND_SEEK) == ["360p", "audio-0-source", 1]
    assert page.run_script("return hasTone(440)")
    # Debian's Chromium has no decoder for E-AC-3.
    assert page.run_script("player.selectAudioTrack('audio-1'); return player.getStatus().audioRendition") == "audio-1"
