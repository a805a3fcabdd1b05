"""A PGS cue disappears at the end of its first segment if each PGS segment is a Matroska block of its own.

`-fflags -autobsf` turns off FFmpeg's merging of a display set into one block. --control merges them.
"""

import json
import subprocess

from media_harness import IS_CONTROL, run_check, run_ffmpeg, serve_cues, write_file
from subtitle_inputs import build_pgs

INTERVALS = [(1.7, 4.5), (5.8, 9.0), (11.5, 15.0)]


def check_film():
    write_file("input/cues.sup", build_pgs(INTERVALS))
    path = run_ffmpeg(
        (
            "-copyts -f lavfi -i testsrc2=s=320x180:r=25:d=16 -i input/cues.sup -map 0 -map 1 -c:v libx264 -preset"
            f" veryfast -g 50 -c:s copy -max_interleave_delta 0 {'' if IS_CONTROL else '-fflags -autobsf'}"
        ),
        "release/film.mkv",
    )
    frames = json.loads(
        subprocess.check_output(["ffprobe", "-v", "error", "-select_streams", "s", "-show_frames", "-of", "json", path])
    )["frames"]
    assert [float(frame["pts_time"]) for frame in frames] == [time_s for interval in INTERVALS for time_s in interval]
    shown_s = sum(end_s - start_s for cues in serve_cues(path)[1] for start_s, end_s, _ in cues)
    expected_s = sum(end_s - start_s for start_s, end_s in INTERVALS)
    return (
        abs(shown_s - expected_s) < 0.1,
        f"expected subtitles for {expected_s:.1f} s as in FFmpeg, got {shown_s:.1f} s",
    )


run_check(check_film)
