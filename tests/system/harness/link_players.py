"""Stock players that play a link of a numbered film to its end, and report what they have decoded."""

import json
import os
import subprocess
import sys
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy

from .browser import FRAME_NUMBER_BITS

BROWSER_SCRIPT = Path(__file__).parents[3] / "web/tests/browser/record_stock.js"
FRAME_RATE = 24
SAMPLE_RATE = 48_000
WIDTH, HEIGHT = 64, 96
TIMEOUT_S = 300


@dataclass
class Playback:
    frame_numbers: list[int]
    sound_s: float
    # A browser presents only the frames for which it has time, so each comes with its presentation time.
    frame_times_s: list[float] | None = None
    start_time_s: float = 0


def run_player(*command: str | Path) -> bytes:
    result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, timeout=TIMEOUT_S)
    sys.stderr.write(result.stderr.decode(errors="replace"))
    assert result.returncode == 0
    return result.stdout


def parse_playback(video: bytes, audio: bytes) -> Playback:
    """video is YUV 4:2:0 of WIDTH by HEIGHT, and audio is 16-bit mono at SAMPLE_RATE."""
    frames = numpy.frombuffer(video, numpy.uint8).reshape(-1, WIDTH * HEIGHT * 3 // 2)
    block_width = WIDTH // FRAME_NUMBER_BITS
    bits = frames[:, block_width // 2 : WIDTH : block_width] > 127
    return Playback((bits @ (1 << numpy.arange(FRAME_NUMBER_BITS))).tolist(), len(audio) / 2 / SAMPLE_RATE)


def play_in_mpv(url: str) -> Playback:
    with TemporaryDirectory() as directory:
        options = (
            f"--no-config --no-ytdl --msg-level=all=error --sid=no --vf=scale={WIDTH}:{HEIGHT},format=yuv420p"
            f" --ovc=rawvideo --oac=pcm_s16le --audio-channels=mono --audio-samplerate={SAMPLE_RATE}"
        )
        run_player("mpv", *options.split(), f"--o={directory}/played.nut", url)
        video, audio = (
            run_player("ffmpeg", "-v", "error", "-i", f"{directory}/played.nut", *selection.split(), "-f", "data", "-")
            for selection in ("-map v -c copy", "-map a -c copy")
        )
    return parse_playback(video, audio)


def play_in_vlc(url: str) -> Playback:
    # VLC refuses to run as root.
    launcher = "setpriv --reuid nobody --regid nogroup --clear-groups --reset-env".split() if os.getuid() == 0 else []
    with TemporaryDirectory(dir="/tmp") as directory:
        os.chmod(directory, 0o777)
        output = (
            f"#transcode{{vcodec=I420,width={WIDTH},height={HEIGHT},acodec=s16l,channels=1,samplerate={SAMPLE_RATE}}}"
            f":es{{access=file,mux=raw,dst-video={directory}/video-%n,dst-audio={directory}/audio-%n}}"
        )
        options = "-q -I dummy --no-dbus --ignore-config --play-and-exit --no-sout-all --no-sout-spu".split()
        run_player(*launcher, "vlc", *options, "--sout", output, url)
        # Each switch begins another file.
        paths = sorted(Path(directory).iterdir(), key=lambda path: int(path.name.split("-")[1]))
        video, audio = (
            b"".join(path.read_bytes() for path in paths if path.name.startswith(kind)) for kind in ("video", "audio")
        )
    return parse_playback(video, audio)


def play_in_gstreamer(url: str) -> Playback:
    with TemporaryDirectory() as directory:
        video_sink = f"videoconvertscale add-borders=false ! video/x-raw,format=I420,width={WIDTH},height={HEIGHT}"
        audio_sink = f"audioconvert ! audioresample ! audio/x-raw,format=S16LE,channels=1,rate={SAMPLE_RATE}"
        run_player(
            *f"gst-launch-1.0 --quiet playbin3 uri={url} flags=video+audio+native-video+native-audio".split(),
            f"video-sink={video_sink} ! filesink location={directory}/video",
            f"audio-sink={audio_sink} ! filesink location={directory}/audio",
        )
        return parse_playback(Path(directory, "video").read_bytes(), Path(directory, "audio").read_bytes())


def play_in_browser(name: str, url: str) -> Playback:
    """A browser plays only the time for which it has both the picture and the sound."""
    result = json.loads(run_player("node", BROWSER_SCRIPT, name, url))
    assert not result["error"], result["error"]
    times_s, numbers = map(list, zip(*result["frames"]))
    ranges = result["played_ranges"]
    return Playback(numbers, sum(end_s - start_s for start_s, end_s in ranges), times_s, ranges[0][0])


PLAYERS: dict[str, Callable[[str], Playback]] = {
    "hls.js": partial(play_in_browser, "hls.js"),
    "shaka": partial(play_in_browser, "shaka"),
    "chromium": partial(play_in_browser, "native"),
    "mpv": play_in_mpv,
    "vlc": play_in_vlc,
    "gstreamer": play_in_gstreamer,
}
