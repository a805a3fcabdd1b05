"""Runs the scenarios of web/tests/browser, and makes the film that they expect."""

import json
from pathlib import Path
from typing import Any

from .host import Host
from .process import run_command

SCENARIO_RUNNER = Path(__file__).parents[3] / "web/tests/browser/run_scenario.js"
FRAME_NUMBER_BITS = 16
SUBTITLE_DURATION_S = 20


def make_numbered_film(path: Path, duration_s: int, size: str) -> Path:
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
        f" -t {duration_s} -c:v libx264 -preset ultrafast -crf 28 -g 48 -pix_fmt yuv420p -c:a aac -aac_coder fast"
        " -c:s srt -metadata:s:a:0 language=eng -metadata:s:a:1 language=fra -metadata:s:s:0 language=eng"
    )
    run_command("ffmpeg", "-v", "error", "-i", subtitles_path, "-i", chapters_path, *arguments.split(), path)
    return path


def run_scenario(name: str, host: Host, film_id: str, browser: str = "chromium", **parameters: Any) -> Any:
    """Return the result of a scenario that must pass. Its screenshots are written beside the host's log."""
    common_parameters = {
        "browser": browser,
        "server_url": host.url,
        "viewer_token": host.make_token("viewer"),
        "admin_token": host.make_token("admin"),
        "output_directory": str(host.log_path.parent),
    }
    film = host.wait_until_indexed(film_id)
    return json.loads(run_command("node", SCENARIO_RUNNER, name, json.dumps(film | common_parameters | parameters)))
