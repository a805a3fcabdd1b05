"""Runs the scenarios of web/tests/browser, and makes the film that they expect."""

import itertools
import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

from .cluster import Cluster
from .host import Host
from .process import run_command

SCENARIO_RUNNER = Path(__file__).parents[3] / "web/tests/browser/run_scenario.js"
REPORTED_LINE_COUNT = 60
FRAME_NUMBER_BITS = 16
SUBTITLE_DURATION_S = 20
UNIFORM_VIDEO = "-c:v libx264 -preset ultrafast -crf 28 -g 48"
TITLE = "Tōkyō 東京 Москва <img src=x onerror=alert(1)>"
X264_CONFIG = {"encoder.backend": "x264"}
DEVICES = ["desktop", "phone"]


def list_keyframe_times(duration_s: int) -> list[float]:
    """Return times that are 1 to 10 s apart, as in an ordinary release, and on the grid of 24 fps."""
    intervals_s = itertools.cycle([10, 1.5, 7.25, 3, 9.5, 1, 5.75, 10, 2.25])
    return list(itertools.takewhile(lambda time_s: time_s < duration_s, itertools.accumulate(intervals_s, initial=0.0)))


def format_release_video(duration_s: int) -> str:
    """Return the options for H.264 in the Main profile, with B-frames and the keyframes of list_keyframe_times."""
    times = ",".join(map(str, list_keyframe_times(duration_s)))
    return f"-c:v libx264 -preset ultrafast -crf 28 -bf 3 -g 9999 -force_key_frames {times}"


def make_numbered_film(
    path: Path, duration_s: int, size: str, video_options: str = UNIFORM_VIDEO, pixel_format: str = "yuv420p"
) -> Path:
    """Write a 24 fps film that shows each frame's number in binary along its top edge.

    It has audio tracks of 440 Hz (English) and 1000 Hz (French), continuous subtitles and two chapters.
    """
    subtitles_path, chapters_path = path.with_name("subtitles.vtt"), path.with_name("chapters.txt")
    cues = [
        "{:02}:{:02}.000 --> {:02}:{:02}.000\nSubtitle from {} s\n\n".format(
            *divmod(start_s, 60), *divmod(start_s + SUBTITLE_DURATION_S, 60), start_s
        )
        for start_s in range(0, duration_s, SUBTITLE_DURATION_S)
    ]
    subtitles_path.write_text("WEBVTT\n\n" + "".join(cues))
    chapters = [
        f"[CHAPTER]\nTIMEBASE=1/2\nSTART={index * duration_s}\nEND={(index + 1) * duration_s}\ntitle={title}\n"
        for index, title in enumerate(["First half", "Second half"])
    ]
    chapters_path.write_text(";FFMETADATA1\n" + "".join(chapters))
    blocks = ",".join(
        f"drawbox=x={bit}*iw/{FRAME_NUMBER_BITS}:w=iw/{FRAME_NUMBER_BITS}:h=16:c=white:t=fill"
        f":enable='bitand(n,{2**bit})'"
        for bit in range(FRAME_NUMBER_BITS)
    )
    arguments = (
        f"-f lavfi -i testsrc2=size={size}:rate=24,drawbox=h=16:c=black:t=fill,{blocks}"
        " -f lavfi -i sine=440:r=48000 -f lavfi -i sine=1000:r=48000 -map 2 -map 3 -map 4 -map 0"
        f" -t {duration_s} {video_options} -pix_fmt {pixel_format} -c:a aac -aac_coder fast"
        " -c:s srt -metadata:s:a:0 language=eng -metadata:s:a:1 language=fra -metadata:s:s:0 language=eng"
    )
    run_command("ffmpeg", "-v", "error", "-i", subtitles_path, "-i", chapters_path, *arguments.split(), path)
    return path


def get_host_pids(cluster: Cluster) -> dict[str, int]:
    return {host.url: host.pid for host in cluster.hosts}


def run_scenario(
    name: str,
    host: Host,
    film_id: str | None,
    browser: str = "chromium",
    device: str = "desktop",
    timeout_s: float = 600,
    **parameters: Any,
) -> Any:
    """Return the result of the scenario name, "module.function", which must pass.

    Its screenshots are written to PLAYHEAD_SCREENSHOT_DIR, or else beside the host's log.
    """
    __tracebackhide__ = True
    common_parameters = {
        "browser": browser,
        "device": device,
        "server_url": host.url,
        "viewer_token": host.make_token("viewer"),
        "admin_token": host.make_token("admin"),
        "output_directory": os.environ.get("PLAYHEAD_SCREENSHOT_DIR", str(host.log_path.parent)),
    }
    film = host.wait_until_indexed(film_id) if film_id else {}
    command = ["node", str(SCENARIO_RUNNER), name, json.dumps(film | common_parameters | parameters)]
    try:
        result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, timeout=timeout_s)
        outcome, stderr = f"exited with {result.returncode}", result.stderr
        sys.stderr.write(stderr.decode(errors="replace"))
        if result.returncode == 0:
            return json.loads(result.stdout)
    except subprocess.TimeoutExpired as error:
        outcome, stderr = f"exceeded {timeout_s=}", error.stderr or b""
    last_lines = stderr.decode(errors="replace").splitlines()[-REPORTED_LINE_COUNT:]
    raise AssertionError("\n".join([f"scenario {name} {outcome}; the end of its stderr:", *last_lines]))
