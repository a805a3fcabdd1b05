"""Each player decodes the film's frames and sound from a default link, directly and behind nginx, across an event.

With PLAYHEAD_FULL_LINK_TABLE=1 it runs every combination instead of COVERING_ROWS.
"""

import itertools
import os
import re
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import cache
from threading import Event, Timer

import pytest

from harness import find_free_address, run_command, wait_until
from harness.browser import make_numbered_film
from harness.link_players import FRAME_RATE, PLAYERS
from harness.nginx import start_nginx
from harness.service_manager import SupervisedHost
from harness.viewer_proxy import ViewerProxy
from test_links_behind_nginx import ON_DEMAND

DURATION_S = 48
KEYFRAME_INTERVAL_S = 6
START_S = 6
# It exceeds the download's lead, a host's hold and nginx's timeout together.
STALL_S = 22
SLOW_BYTES_PER_SECOND = 1.3e6 / 8
H264 = "-c:v libx264 -preset ultrafast -bf 2 -sc_threshold 0"
FILMS = {
    "h264": (H264, "copy"),
    "hevc": ("-c:v libx265 -preset ultrafast -x265-params log-level=0:open-gop=0:scenecut=0", "copy"),
    "surround": (H264, "ac3 -ac 6"),
}
EVENTS = ["switch", "correction", "stall", "restart"]
FULL_TABLE = list(itertools.product(PLAYERS, ["direct", "nginx"], FILMS, EVENTS))
COVERING_ROWS = [
    ("hls.js", "nginx", "hevc", "restart"),
    ("shaka", "nginx", "surround", "restart"),
    ("chromium", "direct", "h264", "switch"),
    ("mpv", "nginx", "h264", "correction"),
    ("mpv", "nginx", "surround", "restart"),
    ("vlc", "direct", "h264", "switch"),
    ("vlc", "nginx", "hevc", "stall"),
    ("gstreamer", "direct", "hevc", "switch"),
]


@pytest.fixture(scope="module")
def make_film(tmp_path_factory):
    @cache
    def make_file(name, has_false_keyframes):
        video, audio = FILMS[name]
        directory = tmp_path_factory.mktemp(name)
        options = f"-filter:v noise=c0s=8:c0f=t {video} -b:v 1300k -g {KEYFRAME_INTERVAL_S * FRAME_RATE}"
        numbered, path = make_numbered_film(directory / "film.mkv", DURATION_S, "854x480", options), directory / "a.mp4"
        run_command("ffmpeg", "-v", "error", "-i", numbered, *f"-map v -map a -c:v copy -c:a {audio}".split(), path)
        content = bytearray(path.read_bytes())
        for entry in (4, 6) if has_false_keyframes else ():
            frame_number = round((entry * KEYFRAME_INTERVAL_S - 2.75) * FRAME_RATE)
            struct.pack_into(
                "!I", content, content.index(b"stss", content.rindex(b"moov")) + 12 + 4 * entry, frame_number + 1
            )
        path.write_bytes(content)
        return path

    return make_file


class Fleet:
    """One supervised host, or three hosts behind nginx. Each method named after an event causes it."""

    def __init__(self, environment, route, path, proxy, is_downloading):
        config = {
            "encoder.backend": "x264",
            "encoder.scan_delay_s": 3600,
            "public_url": proxy.url,
        }
        config |= ON_DEMAND if is_downloading else {}
        if route == "nginx":
            self.hosts = environment.start_cluster(3, config).hosts
            start_nginx(environment, proxy.target_address, *self.hosts, has_tls=False)
        else:
            # The player reads nothing while the host stops.
            config |= {"listen": proxy.target_address, "edge.drain_timeout_s": 1}
            self.hosts = [environment.start_process(SupervisedHost(environment.directory, "host", config))]
        self.proxy = proxy
        self.swarm = environment.start_swarm(path, throughput_ratio=2 if is_downloading else 100)
        self.resume_timer = Timer(STALL_S, self.swarm.resume)
        self.film_id = self.hosts[0].add_film(self.swarm.torrent_path)
        for host in [] if is_downloading else self.hosts:
            host.wait_until_recorded_as_kept(self.film_id)

    def cause_switch(self):
        self.proxy.bytes_per_second = float("inf")
        Timer(3, setattr, (self.proxy, "bytes_per_second", SLOW_BYTES_PER_SECOND)).start()

    def cause_correction(self):
        # The restart drops the link's playhead, as a pause of 60 s does.
        for host in self.hosts:
            host.stop()
            host.config["encoder.scan_delay_s"] = 0.5
        for host in self.hosts:
            host.start()
        for host in self.hosts:
            wait_until(lambda: host.wait_until_indexed(self.film_id)["index_state"] == "corrected", "the correction")

    def cause_stall(self):
        self.swarm.pause()
        self.resume_timer.start()

    def cause_restart(self):
        for host in self.hosts:
            host.restart()


def play_across_event(player, url, proxy, cause_event):
    """Return the playback and the requested names. From the tenth audio segment on, requests wait for cause_event()."""
    names, is_due, has_happened = [], Event(), Event()

    def record_request(block):
        if name := re.match(rb"GET \S+/([^/]+/[^/]+)\.m4s", block):
            names.append(name[1].decode())
            if re.fullmatch(r"audio-1[^/]*/\d\d", names[-1]):
                is_due.set()
        if is_due.is_set():
            has_happened.wait()

    proxy.on_request = record_request
    with ThreadPoolExecutor() as pool:
        playback = pool.submit(PLAYERS[player], url)
        try:
            wait_until(lambda: is_due.is_set() or playback.done(), "the player's requests")
            cause_event()
        finally:
            has_happened.set()
    print("requests:", *names)
    return playback.result(), names


def list_jumps(numbers):
    """Return the pairs of consecutive numbers that do not differ by 1."""
    return [pair for pair in itertools.pairwise(numbers) if pair[1] != pair[0] + 1]


@pytest.mark.parametrize(
    "player, route, film, event", FULL_TABLE if os.environ.get("PLAYHEAD_FULL_LINK_TABLE") else COVERING_ROWS
)
def test_player_decodes_the_film(environment, make_film, player, route, film, event):
    with closing(ViewerProxy(find_free_address())) as proxy:
        fleet = Fleet(environment, route, make_film(film, event == "correction"), proxy, event == "stall")
        body = {"film_id": fleet.film_id, "plain": True, "position_s": START_S}
        url = fleet.hosts[0].call_api("POST", "/v1/viewings", json=body)["playlist_url"] + "&default_audio=audio-1"
        proxy.bytes_per_second = SLOW_BYTES_PER_SECOND if event == "switch" else float("inf")
        try:
            playback, names = play_across_event(player, url, proxy, getattr(fleet, f"cause_{event}"))
        finally:
            fleet.resume_timer.cancel()

    if playback.frame_times_s:
        shift_s = START_S - playback.start_time_s
        frames = zip(playback.frame_times_s, playback.frame_numbers)
        assert [
            (time_s, number) for time_s, number in frames if abs(number / FRAME_RATE - time_s - shift_s) > 0.15
        ] == []
    else:
        jumps = list_jumps([START_S * FRAME_RATE - 1, *playback.frame_numbers, DURATION_S * FRAME_RATE])
        # VLC does not drain its decoder at a switch, which costs the last frame before it.
        videos = [name.split("/")[0] for name in names if re.match(r"(\d+p|source)/", name)]
        switch_count = len(list(itertools.groupby(videos))) - 1 if player == "vlc" else 0
        assert len(jumps) <= switch_count and all(after == before + 2 for before, after in jumps), jumps
    # mpv pads its output to a multiple of 16,384 samples.
    assert playback.sound_s == pytest.approx(DURATION_S - START_S, abs=0.4)
    # libavformat probes the first segments of every track.
    assert {name[: len("audio-N")] for name in names if re.match(r"audio-.*\d\d$", name)} == {"audio-1"}
