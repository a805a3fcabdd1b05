"""The subtitles of a DVD title get no track if their first cue is more than 10 s or 5 MB into the film.

--control adds a cue at 1 s.
"""

import json
import subprocess

from media_harness import IS_CONTROL, run_check, run_ffmpeg, serve_cues, write_file
from subtitle_inputs import build_pgs

INTERVALS = [(1.0, 1.8)] * IS_CONTROL + [(20.2, 21.8), (24.2, 25.8)]


def check_film():
    write_file("input/cues.sup", build_pgs(INTERVALS))
    path = run_ffmpeg(
        (
            "-copyts -f lavfi -i testsrc2=s=352x288:r=25:d=30 -f lavfi -i sine=r=48000:d=30 -fix_sub_duration -i"
            " input/cues.sup -map 0 -map 1 -map 2 -c:v mpeg2video -q:v 6 -c:a ac3 -c:s dvdsub -max_interleave_delta 0"
            " -f dvd"
        ),
        "release/VTS_01_1.VOB",
    )
    command = [
        "ffprobe",
        "-v",
        "error",
        "-analyzeduration",
        "100M",
        "-probesize",
        "100M",
        "-select_streams",
        "s",
        "-show_frames",
        "-of",
        "json",
        path,
    ]
    assert len(json.loads(subprocess.check_output(command))["frames"]) == len(INTERVALS)
    segments = serve_cues(path)[1]
    cue_count = sum(map(len, segments or []))
    return (
        cue_count == len(INTERVALS),
        f"expected a subtitle track with {len(INTERVALS)} cues, got {'no track' if segments is None else cue_count}",
    )


run_check(check_film)
