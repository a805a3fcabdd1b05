"""Generates a two-hour, 3 GB Matroska film with the layout of an ordinary release.

It has 1080p H.264 with B-frames and keyframes 1 to 10 s apart, 5.1 and stereo AC-3, and three subtitle tracks.
"""

import random
import tempfile
from datetime import datetime, timedelta
from itertools import accumulate, takewhile
from pathlib import Path

from harness import run_command

CLIP_DURATION_S = 120
CLIP_COUNT = 60
CUE_DURATION_S = 3
CUE_INTERVALS_S = {"eng": 5, "fra": 7, "deu": 90}


def encode_clip(path: Path) -> None:
    generator = random.Random(1)
    keyframe_times_s = accumulate(iter(lambda: generator.uniform(1, 10), None), initial=0.0)
    keyframes = ",".join(
        f"{time_s:.2f}" for time_s in takewhile(lambda time_s: time_s < CLIP_DURATION_S, keyframe_times_s)
    )
    inputs = "-f lavfi -i testsrc2=s=1920x800:r=24,noise=c0s=5:c0f=t -f lavfi -i anoisesrc=c=pink:r=48000"
    video = f"-map 0 -c:v libx264 -preset veryfast -b:v 2750k -g 250 -sc_threshold 0 -force_key_frames {keyframes}"
    audio = "-map 1 -map 1 -c:a ac3 -ac:a:0 6 -b:a:0 384k -ac:a:1 2 -b:a:1 192k"
    run_command("ffmpeg", *f"-v error {inputs} {video} {audio} -t {CLIP_DURATION_S}".split(), path)


def format_subtitles(interval_s: int) -> str:
    cues = []
    for number, start_s in enumerate(range(2, CLIP_DURATION_S * CLIP_COUNT - 5, interval_s), 1):
        start, end = (datetime.min + timedelta(seconds=time_s) for time_s in (start_s, start_s + CUE_DURATION_S))
        cues.append(f"{number}\n{start:%H:%M:%S},000 --> {end:%H:%M:%S},000\nCue at {start_s}\n\n")
    return "".join(cues)


def write_release_film(path: Path) -> None:
    with tempfile.TemporaryDirectory() as directory:
        clip = Path(directory, "clip.mkv")
        encode_clip(clip)
        arguments = [str(clip)] + [f"+{clip}"] * (CLIP_COUNT - 1)
        for language, interval_s in CUE_INTERVALS_S.items():
            subtitles = Path(directory, f"{language}.srt")
            subtitles.write_text(format_subtitles(interval_s))
            arguments += ["--language", f"0:{language}", str(subtitles)]
        run_command("mkvmerge", "--quiet", "--output", path, *arguments)
