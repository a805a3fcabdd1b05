"""mpv's relative seeks on a plain link."""

import re
import subprocess

import pytest

from harness.browser import X264_CONFIG, make_numbered_film

SEEK_SCRIPT = """
local restart_count = 0
mp.register_event("playback-restart", function()
    restart_count = restart_count + 1
    print("position_s=" .. mp.get_property("time-pos"))
    mp.command(restart_count == 1 and "seek 5" or "quit")
end)
"""


KEYFRAME_SEEK = pytest.param(
    "--hr-seek=absolute",
    marks=pytest.mark.xfail(
        strict=False, raises=AssertionError, reason="the demuxer seeks to the keyframe before the target"
    ),
)


@pytest.mark.parametrize("option", [KEYFRAME_SEEK, "--hr-seek=yes"])
def test_forward_seek_beyond_the_cache_advances_in_source(environment, tmp_path, option):
    host = environment.start_host(X264_CONFIG)
    film = make_numbered_film(tmp_path / "film.mkv", 30, "640x360", "-c:v libx264 -preset ultrafast -g 240")
    film_id = host.add_film(environment.start_swarm(film, throughput_ratio=50).torrent_path)
    link = host.call_api("POST", "/v1/viewings", json={"film_id": film_id, "rendition": "source", "plain": True})
    (tmp_path / "seek.lua").write_text(SEEK_SCRIPT)
    command = ["mpv", "--no-config", "--no-ytdl", "--quiet", "--vo=null", "--ao=null", "--pause", "--cache-secs=2"]

    output = subprocess.check_output(
        [*command, option, f"--script={tmp_path / 'seek.lua'}", link["playlist_url"]], text=True, timeout=120
    )

    _, position_s = map(float, re.findall(r"position_s=(\S+)", output))
    assert position_s >= 4.5
