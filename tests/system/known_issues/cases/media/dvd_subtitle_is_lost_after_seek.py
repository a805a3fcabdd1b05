"""Some cues of a VOB file are never served if its subpictures span several packs. --control has subpictures of one
pack.
"""

import json
import subprocess

from media_harness import IS_CONTROL, run_check, run_ffmpeg, serve_cues, write_file
from subtitle_inputs import build_pgs

INTERVALS = [(0.5 + 1.7 * index, 1.9 + 1.7 * index) for index in range(70)]


def check_film():
    write_file("input/cues.sup", build_pgs(INTERVALS, 600, 10 if IS_CONTROL else 80, 5))
    path = run_ffmpeg(
        (
            "-copyts -f lavfi -i testsrc2=s=352x288:r=25:d=120 -fix_sub_duration -i input/cues.sup -map 0 -map 1 "
            "-c:v mpeg2video -q:v 6 -c:s dvdsub -max_interleave_delta 0 -f dvd"
        ),
        "release/film.vob",
    )
    frames = json.loads(
        subprocess.check_output(["ffprobe", "-v", "error", "-select_streams", "s", "-show_frames", "-of", "json", path])
    )["frames"]
    assert len(frames) == len(INTERVALS)
    cues = [cue for segment in serve_cues(path)[1] for cue in segment]
    incomplete_starts_s = [
        round(start_s, 1)
        for start_s, end_s in INTERVALS
        if sum(max(min(end_s, cue[1]) - max(start_s, cue[0]), 0) for cue in cues) < end_s - start_s - 0.15
    ]
    return (
        not incomplete_starts_s,
        (
            f"expected all {len(INTERVALS)} cues as in FFmpeg, got {len(incomplete_starts_s)} missing or shortened, at"
            f" {incomplete_starts_s} s"
        ),
    )


run_check(check_film)
